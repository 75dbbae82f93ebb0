package org.accrete.benchmarks.optimiser;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.core.query.QueryState;
import org.accrete.server.library.RuleLibrary;

/**
 * Runs variants of each program that must all give the same answer, and compares their seconds and
 * their joins. Every run is a first run, with nothing cached; of several, the quickest counts.
 */
public record OptimiserBenchmark(Client client, Terminal terminal, long rows, int repeats) {
  private static final double TIME_LIMIT_SECONDS = 30;
  private static final String BY_HAND = "-by-hand";

  /** What the variants of a program are. */
  public enum Comparison {
    /** Each {@link Respelling} that changes it, against the quickest of them. */
    RESPELLINGS,
    /** The program with each pass that changes it switched off, against the program with all on. */
    PASSES,
    /** The program against one with the same answer that was tuned by hand, if there is one. */
    TUNED
  }

  /** A run that met the time limit has no answer. */
  private record Outcome(double seconds, long joins, Optional<Map<String, Object>> answer) {}

  public void run(List<Comparison> comparisons, String pattern) throws IOException {
    for (BenchmarkData data : BenchmarkData.values()) {
      List<String> programs =
          data.programs().stream()
              .filter(name -> name.matches(pattern))
              .filter(name -> !comparisons.equals(List.of(Comparison.TUNED)) || isTunedByHand(name))
              .toList();
      if (programs.isEmpty()) {
        continue;
      }
      String dataset = "optimiser-" + UUID.randomUUID().toString().substring(0, 8);
      client.load(dataset, false, terminal.progressListener("Loading")).upload(data.sources(rows));
      for (String name : programs) {
        for (Comparison comparison : comparisons) {
          if (comparison != Comparison.TUNED || isTunedByHand(name)) {
            compare(name, variants(name, comparison, dataset), comparison, dataset);
          }
        }
      }
      client.drop(dataset);
    }
  }

  private Map<String, String> variants(String name, Comparison comparison, String dataset)
      throws IOException {
    String text = text(name);
    Map<String, String> variants = new LinkedHashMap<>();
    if (comparison == Comparison.TUNED) {
      variants.put("as written", text);
      variants.put("by hand", text(name + BY_HAND));
      return variants;
    }
    if (comparison == Comparison.RESPELLINGS) {
      Spelling written = Spelling.of(text);
      for (Respelling respelling : Respelling.values()) {
        Spelling changed = respelling.apply(written);
        if (respelling == Respelling.AS_WRITTEN || !changed.equals(written)) {
          variants.put(respelling.toString(), changed.text());
        }
      }
      return variants;
    }
    variants.put("all passes", text);
    client.dropViews(dataset, "all");
    Pattern.compile("(?m)^pass (.*):$")
        .matcher(client.explain(submission(text, dataset)))
        .results()
        .map(found -> found.group(1))
        .forEach(pass ->
            variants.put(
                "without " + pass, text + "\n.pragma \"disable-passes\" \"" + pass + "\"\n"));
    return variants;
  }

  private void compare(
      String program, Map<String, String> variants, Comparison comparison, String dataset) {
    // Once more than the others, to have the code compiled.
    Outcome first = runOnce(variants.values().iterator().next(), dataset);
    Map<String, Outcome> outcomes = new LinkedHashMap<>();
    for (int round = 0; round < repeats; round++) {
      variants.forEach((variant, text) -> {
        if (!outcomes.containsKey(variant) || outcomes.get(variant).answer().isPresent()) {
          Outcome outcome = runOnce(text, dataset);
          if (outcome.answer().isPresent()
              && first.answer().isPresent()
              && !outcome.answer().equals(first.answer())) {
            throw new CommandFailure(
                CommandFailure.FAILED,
                program
                    + ", "
                    + variant
                    + ": got "
                    + outcome.answer()
                    + " for "
                    + first.answer()
                    + ":\n"
                    + text);
          }
          outcomes.merge(
              variant, outcome, BinaryOperator.minBy(Comparator.comparingDouble(Outcome::seconds)));
        }
      });
    }
    Outcome base =
        comparison == Comparison.PASSES
            ? outcomes.values().iterator().next()
            : Collections.min(outcomes.values(), Comparator.comparingDouble(Outcome::seconds));
    outcomes.forEach((variant, outcome) -> report(program, variant, outcome, base));
  }

  private void report(String program, String variant, Outcome outcome, Outcome base) {
    String line =
        String.format(
            Locale.ROOT,
            "%-19s %-32s %6.2f s %6.2fx %,15d joins %7.2fx%s",
            program,
            variant,
            outcome.seconds(),
            outcome.seconds() / base.seconds(),
            outcome.joins(),
            (outcome.joins() + 1.0) / (base.joins() + 1),
            outcome.answer().isPresent() ? "" : "  stopped unfinished");
    terminal.result(
        Map.of(
            "program",
            program,
            "variant",
            variant,
            "seconds",
            outcome.seconds(),
            "joins",
            outcome.joins(),
            "finished",
            outcome.answer().isPresent()),
        line);
  }

  private Outcome runOnce(String text, String dataset) {
    client.dropViews(dataset, "all");
    QueryStatus status = client.await(client.submit(submission(text, dataset)).id(), _ -> {});
    client.forget(status.id());
    if (status.state() != QueryState.COMPLETE
        && !String.valueOf(status.reason()).matches("(?s).*(time limit|quota).*")) {
      throw new CommandFailure(CommandFailure.FAILED, status.reason() + ":\n" + text);
    }
    Map<String, Object> answer = new TreeMap<>(status.sizes());
    status
        .outputs()
        .forEach((name, output) -> answer.put(name, List.of(output.rows(), output.digest())));
    return new Outcome(
        status.seconds(),
        status.tuplesJoined(),
        Optional.of(answer).filter(_ -> status.state() == QueryState.COMPLETE));
  }

  private static QuerySubmission submission(String text, String dataset) {
    return new QuerySubmission(
        UUID.randomUUID().toString(),
        new ProgramText("program.dl", text),
        dataset,
        List.of(),
        null,
        null,
        TIME_LIMIT_SECONDS,
        null);
  }

  private static boolean isTunedByHand(String name) {
    return OptimiserBenchmark.class.getResource(path(name + BY_HAND)) != null;
  }

  private static String path(String name) {
    return "/org/accrete/benchmarks/programs/" + name + ".dl";
  }

  /** One of the library's programs, or else of the benchmarks' own. */
  public static String text(String name) throws IOException {
    Optional<ProgramText> example = RuleLibrary.find(name);
    if (example.isPresent()) {
      return example.get().text();
    }
    String path = path(name);
    try (InputStream in =
        Objects.requireNonNull(OptimiserBenchmark.class.getResourceAsStream(path), path)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
