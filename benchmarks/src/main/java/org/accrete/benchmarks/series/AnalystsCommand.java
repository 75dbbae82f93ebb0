package org.accrete.benchmarks.series;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.accrete.benchmarks.contention.GalaxyAnalysts;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.QueryStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/benchmark analysts}. */
@Command(
    name = "analysts",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    usageHelpWidth = 100,
    description = "Have forty analysts ask about single galaxies beside a step of a series.")
public final class AnalystsCommand implements Callable<Integer> {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  @Spec private CommandSpec spec;
  @Mixin private ClusterAccess access = new ClusterAccess();

  @Option(
      names = "--during",
      paramLabel = "STEP",
      required = true,
      description = "Start that step once this command says that it waits for it.")
  private String during = "";

  @Option(
      names = "--haloes",
      paramLabel = "N",
      converter = OptionConverters.Count.class,
      description = "In the catalogue, which this command loads and drops. Default: 20M.")
  private long haloes = 20_000_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = OptionConverters.Positive.class,
      description = "Questions a second, from all together. Default: ${DEFAULT-VALUE}.")
  private int perSecond = 20;

  @Option(
      names = "--alone",
      paramLabel = "SECONDS",
      converter = OptionConverters.Positive.class,
      description =
          "They first ask for so long to warm up, and again alone. Default: ${DEFAULT-VALUE}.")
  private int aloneSeconds = 20;

  @Override
  public Integer call() throws IOException, InterruptedException {
    SeriesStep step = SeriesStep.named(during);
    Terminal terminal = RecordingCommand.terminalOf(spec);
    Client operator = access.connect();
    GalaxyAnalysts analysts = new GalaxyAnalysts(operator, access::connect, haloes, terminal);
    terminal.print("Small queries: " + String.join(", ", analysts.programs()));
    for (String setting : List.of("Warming up: ", "Alone: ")) {
      long end = System.nanoTime() + Duration.ofSeconds(aloneSeconds).toNanos();
      terminal.print(
          setting + GalaxyAnalysts.describe(analysts.askSteadily(perSecond, due -> due < end)));
    }

    terminal.print("Waiting for " + step.name());
    String marker = awaitMarker(operator, step);
    terminal.print("Asking");
    CompletableFuture<Long> ended = CompletableFuture.supplyAsync(() -> awaitEnd(operator, marker));
    List<Long> nanos = analysts.askSteadily(perSecond, due -> due < ended.getNow(Long.MAX_VALUE));
    terminal.print("Beside " + step.name() + ": " + GalaxyAnalysts.describe(nanos));
    terminal.print("Answers that agree with stages: " + analysts.checkAndDrop());
    return 0;
  }

  private static String awaitMarker(Client client, SeriesStep step) throws InterruptedException {
    while (true) {
      Optional<QueryStatus> marker = step.findMarker(client);
      if (marker.isPresent()) {
        return marker.get().id();
      }
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  /** Returns the {@link System#nanoTime} at which the series had forgotten its marker. */
  private static long awaitEnd(Client client, String marker) {
    try {
      while (true) {
        client.status(marker);
        LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
      }
    } catch (ClusterError failure) {
      if (failure.kind() != ErrorResponse.Kind.NOT_FOUND) {
        throw failure;
      }
      return System.nanoTime();
    }
  }
}
