package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import org.accrete.benchmarks.ProcessSignals;
import org.accrete.client.api.ClusterStatus.Member;

/** The ways to make a node of this machine sick, given what bin/lib/sick-machines.sh sets up. */
enum MachineFault {
  PAUSES_OF_9_MS,
  PAUSES_OF_90_MS,
  PAUSES_OF_900_MS,
  PAUSES_OF_4500_MS,
  HUNG_SYNCS,
  HUNG_READS,
  SLOW_DISK,
  SLOW_LINK;

  /** A tenth of a gigabit. */
  private static final String SLOW_LINK_RATE = "100mbit";

  /** Ends a fault. */
  interface Cure {
    void apply() throws IOException, InterruptedException;
  }

  static boolean isSetUp() {
    return System.getenv("ACCRETE_SICK_DISKS") != null;
  }

  /** The machine's own network is never slowed. */
  boolean isPossible() {
    return this != SLOW_LINK || System.getenv("ACCRETE_OWN_NETWORK") != null;
  }

  Cure inflict(Member node) throws IOException, InterruptedException {
    return switch (this) {
      case PAUSES_OF_9_MS -> keepPausing(node, Duration.ofMillis(9));
      case PAUSES_OF_90_MS -> keepPausing(node, Duration.ofMillis(90));
      case PAUSES_OF_900_MS -> keepPausing(node, Duration.ofMillis(900));
      case PAUSES_OF_4500_MS -> keepPausing(node, Duration.ofMillis(4500));
      case HUNG_SYNCS, HUNG_READS, SLOW_DISK -> {
        Path flag =
            Files.createFile(Path.of(System.getenv("ACCRETE_SICK_DISKS"), node.pid() + "." + this));
        yield () -> Files.delete(flag);
      }
      case SLOW_LINK -> slowLink(node);
    };
  }

  /** Silences the node without closing its connections. */
  static void pause(Member node) {
    ProcessSignals.stop(node.pid());
  }

  /** The node runs for a tenth of the time. */
  private static Cure keepPausing(Member node, Duration pause) {
    Thread pausing =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              try {
                while (true) {
                  pause(node);
                  Thread.sleep(pause);
                  ProcessSignals.resume(node.pid());
                  Thread.sleep(pause.dividedBy(9));
                }
              } catch (InterruptedException cured) {
                ProcessSignals.resume(node.pid());
              }
            });
    return () -> {
      pausing.interrupt();
      pausing.join();
      // The cluster may yet blame the last pause, which must not fall into the next run.
      Thread.sleep(pause);
    };
  }

  /** Everything that is sent to the node goes to its port. */
  private static Cure slowLink(Member node) throws IOException, InterruptedException {
    String port = node.id().substring(node.id().lastIndexOf(':') + 1);
    tc("qdisc add dev lo root handle 1: htb");
    tc("class add dev lo parent 1: classid 1:1 htb quantum 65536 rate " + SLOW_LINK_RATE);
    tc("filter add dev lo parent 1: protocol ip u32 match ip dport " + port + " 0xffff flowid 1:1");
    return () -> tc("qdisc del dev lo root");
  }

  private static void tc(String arguments) throws IOException, InterruptedException {
    if (new ProcessBuilder(("tc " + arguments).split(" ")).inheritIO().start().waitFor() != 0) {
      throw new IOException("`tc " + arguments + "` failed");
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
