package org.accrete.verification.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.accrete.cli.files.Folders;
import org.accrete.cli.local.ClusterFolder;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.local.TemporaryCluster;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.Units;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.Tls;
import org.accrete.verification.faults.clients.ClientPool;
import org.accrete.verification.faults.clients.TargetCluster;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.faults.local.LocalFaultInjector;
import org.accrete.verification.faults.local.LocalFaultInjector.LocalFault;
import org.accrete.verification.faults.local.MemoryMonitor;
import org.accrete.verification.programs.SeededRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the clients, the faults and the checkers, all on this machine. */
@Command(name = "local", description = "Start a cluster here, harm it under load, and check it.")
final class LocalCommand implements Callable<Integer> {
  @Mixin private ClientOptions options = new ClientOptions();

  @Option(names = "--faults", description = "How many. Default: one of each kind.")
  private @Nullable Integer faults;

  @Option(
      names = "--kinds",
      split = ",",
      description = "Of fault. Default: all of ${COMPLETION-CANDIDATES}. The last needs racks.")
  private Set<LocalFault> kinds = EnumSet.allOf(LocalFault.class);

  @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
  private int nodes = 6;

  @Option(names = "--nodes-per-host", description = "Default: ${DEFAULT-VALUE}.")
  private int nodesPerHost = 2;

  @Option(names = "--hosts-per-rack", description = "Make three racks or more. Default: no racks.")
  private int hostsPerRack;

  @Option(names = "--memory", description = "Of each node. Default: ${DEFAULT-VALUE}.")
  private String memory = "512M";

  // Puts handshakes and certificates under faults; what that finds was not measured. Off by
  // default, as it is for a local cluster. Turn it on after a change to the transport. See
  // journal/runs/checks-on-one-machine.md.
  @Option(names = "--tls", description = "Encrypt all traffic.")
  private boolean tls;

  /** What a leader logs when it fails one item for an exception. */
  static final String DEFECT = "internal error: ";

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (hostsPerRack == 0) {
      kinds.remove(LocalFault.LOSE_RACK);
    }
    int planned = faults == null ? kinds.size() : faults;
    Path faultList = Path.of(options.record + ".faults");
    Path logs = Path.of(options.record + ".logs");
    Terminal terminal = new Terminal(System.out, System.err, false, true);
    try (TemporaryCluster temporary = new TemporaryCluster();
        Recorder recorder = new Recorder(options.record);
        PrintStream done = new PrintStream(faultList.toFile(), UTF_8)) {
      long bytes = Units.parseBytes(memory);
      temporary.startProcesses(
          nodes,
          new LocalClusterConfig.Settings(
              1, bytes, 0, nodesPerHost, 0, tls, List.of(), null, 0, hostsPerRack, 0),
          terminal);
      LocalCluster cluster = temporary.processes();
      TargetCluster target = target(cluster.folder());
      LocalFaultInjector injector =
          new LocalFaultInjector(
              cluster, kinds, temporary.scratch(), new SeededRandom(~options.seed), terminal);
      ClientPool clients = options.start(target, recorder);
      try (MemoryMonitor _ = new MemoryMonitor(recorder, bytes)) {
        for (int count = 0; count < planned; count++) {
          String fault = injector.injectNext().line();
          done.println(fault);
          System.err.println(fault);
        }
        injector.awaitRepair();
        clients.finish(options.grace());
      } finally {
        injector.keepLogs(logs);
      }
    }
    int exitCode = CheckCommand.check(options.record, faultList);
    System.out.println("times that a worker ran short of memory: " + count(logs, "take turns"));
    long defects = count(logs, DEFECT);
    System.out.println("defects that a leader survived: " + defects);
    return defects > 0 ? Math.max(1, exitCode) : exitCode;
  }

  private static long count(Path logs, String words) throws IOException {
    long lines = 0;
    for (Path log : Folders.tree(logs)) {
      if (Files.isRegularFile(log)) {
        lines += Files.readString(log, ISO_8859_1).lines().filter(l -> l.contains(words)).count();
      }
    }
    return lines;
  }

  private TargetCluster target(ClusterFolder folder) throws IOException {
    Credentials credentials = new Credentials(folder.credentials());
    return new TargetCluster(
        folder.config().addresses(),
        credentials.operatorToken(),
        tls ? Optional.of(Tls.forClient(credentials.certificate())) : Optional.empty());
  }
}
