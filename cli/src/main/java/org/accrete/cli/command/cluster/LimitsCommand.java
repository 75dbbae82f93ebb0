package org.accrete.cli.command.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.Units;
import org.accrete.client.api.QueryLimits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "limits",
    description = "Show the most that an analyst's query may ask for. The operator can set it.",
    footer = "%nExample:%n  accrete limits --max-time 2h --max-quota 500G")
public final class LimitsCommand extends Subcommand {
  @Option(
      names = "--max-time",
      paramLabel = "TIME",
      description = "The longest --time-limit, and the default one. At first 24h.")
  private @Nullable Duration maxTime;

  @Option(
      names = "--max-quota",
      paramLabel = "SIZE",
      converter = OptionConverters.BytesOrZero.class,
      description = "The largest --quota. At first 0, which stands for the default quota.")
  private @Nullable Long maxQuota;

  @Override
  public Integer call() throws IOException {
    Double seconds = maxTime == null ? null : maxTime.toMillis() / 1e3;
    QueryLimits limits =
        maxTime == null && maxQuota == null
            ? connect().limits()
            : connect().setLimits(new QueryLimits(seconds, maxQuota));
    long bytes = requireNonNull(limits.maxQuotaBytes());
    return done(
        limits,
        "An analyst's query may run for %s, with %s."
            .formatted(
                Units.seconds(requireNonNull(limits.maxTimeSeconds())),
                bytes == 0 ? "the default quota" : "a quota of " + Units.bytes(bytes)));
  }
}
