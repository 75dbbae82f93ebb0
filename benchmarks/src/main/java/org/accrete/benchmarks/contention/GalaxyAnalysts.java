package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;

/** Forty analysts who ask the library's questions about single galaxies of one catalogue. */
public final class GalaxyAnalysts {
  static final int ANALYSTS = 40;

  static final List<String> PROGRAMS =
      List.of(
          "merger-tree",
          "progenitors",
          "main-branch",
          "formation-time",
          "mergers",
          "infall",
          "ex-situ");

  /** The first asking of a program builds most of its indexes, and the second the rest. */
  private static final int ROUNDS_TO_INDEX = 2;

  /** Connects with a token. */
  public interface Connector {
    Client connect(String token) throws IOException;
  }

  private final Client operator;
  private final String dataset = ScenarioContext.freshName();
  private final GalaxyQuestions questions;
  private final List<Client> clients = new ArrayList<>();
  private final List<String> small;

  /** Loads a catalogue of so many haloes, and builds the indexes that the questions need. */
  public GalaxyAnalysts(Client operator, Connector connector, long haloes, Terminal terminal)
      throws IOException {
    this.operator = operator;
    GalaxyCatalogue catalogue = new GalaxyCatalogue(Math.ceilDiv(haloes, GalaxyCatalogue.HALOES));
    operator
        .load(dataset, false, terminal.progressListener("Loading"))
        .upload(List.of(catalogue.relations()));
    questions = new GalaxyQuestions(catalogue, dataset);
    for (int number = 0; number < ANALYSTS; number++) {
      clients.add(connector.connect(operator.token("analyst" + number, 1).token()));
    }
    small =
        PROGRAMS.stream()
            .filter(program ->
                IntStream.rangeClosed(0, ROUNDS_TO_INDEX).anyMatch(_ -> askAboutNew(0, program)))
            .toList();
  }

  /** The programs that run as small queries. Only those are asked. */
  public List<String> programs() {
    return small;
  }

  /** Asks about a galaxy that is new to all, and says whether that was a small query. */
  boolean askAboutNew(int analyst, String program) {
    return questions.ask(clients.get(analyst), program, questions.freshTree());
  }

  String anyProgram() {
    return small.get(ThreadLocalRandom.current().nextInt(small.size()));
  }

  /**
   * Asks about popular galaxies at a steady rate, until a question is due at a {@link
   * System#nanoTime} that is refused. Returns each one's nanoseconds from when it was due.
   */
  public List<Long> askSteadily(int perSecond, LongPredicate goesOn) throws InterruptedException {
    long begin = System.nanoTime();
    long gap = TimeUnit.SECONDS.toNanos(1) / perSecond;
    List<Callable<List<Long>>> people = new ArrayList<>();
    for (Client analyst : clients) {
      long first = begin + people.size() * gap;
      people.add(() -> {
        List<Long> nanos = new ArrayList<>();
        for (long due = first; goesOn.test(due); due += ANALYSTS * gap) {
          TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
          questions.ask(analyst, anyProgram(), questions.popularTree());
          nanos.add(System.nanoTime() - due);
        }
        return nanos;
      });
    }
    return ScenarioContext.together(people).stream().flatMap(List::stream).toList();
  }

  /** Holds every answer against that of stages, drops the catalogue, and returns their number. */
  public int checkAndDrop() {
    int compared = questions.compareWithStages(operator);
    operator.drop(dataset);
    return compared;
  }

  public static String describe(Collection<Long> nanos) {
    if (nanos.isEmpty()) {
      return "none was asked";
    }
    List<Double> millis = nanos.stream().map(each -> each / 1e6).sorted().toList();
    return String.format(
        Locale.ROOT,
        "median %.0f ms, p99 %.0f, worst %.0f, of %d",
        millis.get(millis.size() / 2),
        millis.get(millis.size() * 99 / 100),
        millis.getLast(),
        millis.size());
  }
}
