package org.accrete.verification.faults;

import java.nio.file.Path;
import java.time.Duration;
import org.accrete.cli.terminal.Units;
import org.accrete.verification.faults.clients.Crowd;
import org.accrete.verification.faults.clients.Target;
import org.accrete.verification.faults.history.Recorder;
import picocli.CommandLine.Option;

/** The options that say how hard the clients work, and where their record goes. */
final class Workload {
  @Option(names = "--record", required = true, paramLabel = "FILE", description = "Write it here.")
  Path record = Path.of("");

  @Option(
      names = "--seed",
      description = "Runs on one cluster need different ones. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "--clients", description = "Analysts at once. Default: ${DEFAULT-VALUE}.")
  private int clients = 8;

  @Option(names = "--rows", description = "In the largest data set. Default: ${DEFAULT-VALUE}.")
  private String rows = "1M";

  @Option(
      names = "--grace",
      description = "For all to finish once the faults stop. Default: ${DEFAULT-VALUE}.")
  private String grace = "5m";

  Crowd start(Target target, Recorder recorder) {
    return new Crowd(target, recorder, seed, clients, Units.parseCount(rows));
  }

  Duration grace() {
    return Units.parseTime(grace);
  }
}
