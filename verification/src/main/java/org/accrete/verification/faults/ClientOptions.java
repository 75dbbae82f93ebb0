package org.accrete.verification.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.accrete.cli.terminal.Units;
import org.accrete.verification.faults.clients.ClientPool;
import org.accrete.verification.faults.clients.TargetCluster;
import org.accrete.verification.faults.history.Recorder;
import picocli.CommandLine.Option;

/** The options that say how hard the clients work, and where their record goes. */
final class ClientOptions {
  @Option(names = "--record", required = true, paramLabel = "FILE", description = "Write it here.")
  Path record = Path.of("");

  @Option(
      names = "--seed",
      description = "Runs on one cluster need different ones. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "--clients", description = "Analysts at once. Default: ${DEFAULT-VALUE}.")
  private int clients = 8;

  @Option(
      names = "--specialists",
      split = ",",
      description = "Further analysts. Default: all of ${COMPLETION-CANDIDATES}.")
  private Set<ClientPool.Specialist> specialists = EnumSet.allOf(ClientPool.Specialist.class);

  @Option(names = "--rows", description = "In the largest data set. Default: ${DEFAULT-VALUE}.")
  private String rows = "1M";

  @Option(
      names = "--grace",
      description = "For all to finish once the faults stop. Default: ${DEFAULT-VALUE}.")
  private String grace = "5m";

  ClientPool start(TargetCluster target, Recorder recorder) {
    return new ClientPool(target, recorder, seed, clients, specialists, Units.parseCount(rows));
  }

  Duration grace() {
    return Units.parseTime(grace);
  }
}
