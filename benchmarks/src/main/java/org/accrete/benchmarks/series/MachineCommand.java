package org.accrete.benchmarks.series;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.accrete.benchmarks.ProcessSignals;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.api.QueryStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code bin/benchmark machine}. It listens on no port. To know when its node is to be lost, it
 * reads the cluster's list of queries, in which the series keeps a marker for the running step.
 */
@Command(
    name = "machine",
    description = "Run this machine's node, sample it every second, and lose it at a set time.")
public final class MachineCommand extends RecordingCommand {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** When the node is lost. */
  private static final class Loss {
    @Option(
        names = "--lose-in",
        paramLabel = "STEP",
        required = true,
        description = "Stop the node for good (SIGSTOP) in this step. It needs --cluster.")
    String step = "";

    @Option(
        names = "--lose-after",
        paramLabel = "SECONDS",
        required = true,
        description = "From the step's start. If the step is over by then, nothing is lost.")
    double seconds;
  }

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      required = true,
      description = "The node's, as other nodes know it. It names this machine in the table.")
  private String address = "";

  @Option(
      names = "--interface",
      paramLabel = "NAME",
      description = "Whose traffic to count. Default: the one that has that address.")
  private @Nullable String device;

  @ArgGroup(exclusive = false)
  private @Nullable Loss loss;

  @Mixin private ClusterAccess access = new ClusterAccess();

  @Parameters(
      paramLabel = "COMMAND",
      arity = "1..*",
      description = "After --, the command that becomes the node: bin/accrete node ...")
  private List<String> command = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    String counted = device != null ? device : interfaceOf(MachineMesh.parse(address).getAddress());
    MachineSampler.requireInterface(counted);
    Optional<LossWatch> watch =
        loss == null
            ? Optional.empty()
            : Optional.of(new LossWatch(access.connect(), SeriesStep.named(loss.step), loss));
    SeriesFolder folder = folder().created();
    Process node = new ProcessBuilder(command).inheritIO().start();
    Thread cleanUp = new Thread(node::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(cleanUp);
    try {
      try (MachineSampler _ = new MachineSampler(node.pid(), counted, folder.newSamples(address))) {
        if (watch.isPresent() && watch.get().await(node)) {
          ProcessSignals.stop(node.pid());
          folder.save(new SeriesFolder.Loss(address, System.currentTimeMillis()));
          terminal().warn("Stopped the node " + address + " for good.");
        } else {
          node.waitFor();
        }
      }
      return node.waitFor();
    } finally {
      node.destroyForcibly();
    }
  }

  private record LossWatch(Client client, SeriesStep step, Loss loss) {
    /** Returns true when the time has come, or false once the node has ended. */
    boolean await(Process node) throws InterruptedException {
      long startedMillis = System.currentTimeMillis();
      Duration pause = BETWEEN_LOOKS;
      while (!node.waitFor(pause)) {
        Optional<Long> millisLeft =
            beganMillis()
                .filter(began -> began >= startedMillis)
                .map(began -> began + (long) (1000 * loss.seconds) - System.currentTimeMillis());
        if (millisLeft.filter(left -> left <= 0).isPresent()) {
          return true;
        }
        pause =
            millisLeft
                .map(Duration::ofMillis)
                .filter(left -> left.compareTo(BETWEEN_LOOKS) < 0)
                .orElse(BETWEEN_LOOKS);
      }
      return false;
    }

    private Optional<Long> beganMillis() {
      try {
        return step.findMarker(client).map(QueryStatus::submittedMillis);
      } catch (ClusterError notFormedYet) {
        return Optional.empty();
      }
    }
  }

  private static String interfaceOf(InetAddress host) throws IOException {
    NetworkInterface found =
        NetworkInterface.getByInetAddress(
            host.isLoopbackAddress() ? InetAddress.getLoopbackAddress() : host);
    if (found == null) {
      throw CommandFailure.badInput(
          "--address: no interface of this machine has " + host + ". Name one with --interface.");
    }
    return found.getName();
  }
}
