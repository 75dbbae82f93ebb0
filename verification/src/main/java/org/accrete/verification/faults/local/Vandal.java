package org.accrete.verification.faults.local;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.accrete.cli.files.Folders;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.cluster.api.ClusterStatus;
import org.accrete.cluster.api.Json;
import org.accrete.verification.faults.clients.Crowd;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.programs.Dice;

/**
 * Does one fault after another to a local cluster, and undoes each.
 *
 * <p>It never destroys more than can be survived: it strikes only when the cluster itself says that
 * everything has its copies, and harms the disks of one host at a time. Every other blow also waits
 * until all nodes have their shares back, and the rest fall while some may not.
 */
public final class Vandal {
  private static final Duration TIME_TO_MEND = Duration.ofMinutes(3);

  private enum Blow {
    KILL,
    KILL_LEADER,
    KILL_HOST,
    PAUSE,
    PAUSE_LEADER,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_DISK,
    KILL_DURING_RECOVERY,
    KILL_ALL
  }

  private final LocalCluster cluster;
  private final Client client;
  private final Path backup;
  private final Dice dice;
  private final Terminal terminal;
  private final List<Blow> planned = new ArrayList<>();

  public Vandal(LocalCluster cluster, Path scratch, Dice dice, Terminal terminal)
      throws IOException {
    this.cluster = cluster;
    this.client = cluster.folder().connect(TIME_TO_MEND);
    this.backup = scratch.resolve("backup");
    this.dice = dice;
    this.terminal = terminal;
  }

  /** Every kind of blow comes once before any comes again. */
  public Fault strike() throws IOException, InterruptedException {
    if (planned.isEmpty()) {
      planned.addAll(dice.shuffled(List.of(Blow.values())));
    }
    Blow blow = planned.removeLast();
    Thread.sleep(dice.between(500, 3000));
    List<ClusterStatus.Member> victims =
        victims(blow, await(planned.size() % 2 == 0 ? Crowd::isWhole : Crowd::isSafe));
    if (blow == Blow.OLD_DISK) {
      backUp(victims);
      await(Crowd::isSafe);
    }
    long begun = Recorder.now();
    deal(blow, victims);
    cluster.start(terminal);
    boolean oneHost = victims.stream().map(ClusterStatus.Member::host).distinct().count() == 1;
    return new Fault(
        begun,
        Recorder.now(),
        oneHost ? Fault.Kind.CRASH : Fault.Kind.OUTAGE,
        victims.stream().map(ClusterStatus.Member::id).toList(),
        blow.name().toLowerCase(Locale.ROOT).replace('_', ' '));
  }

  /** Waits, under the same load, until the last blow's victims too have their shares back. */
  public void rest() throws InterruptedException {
    await(Crowd::isWhole);
  }

  /** Copies the nodes' logs to a folder that outlasts the cluster. */
  public void keepLogs(Path folder) throws IOException {
    Folders.delete(folder);
    Disks.copy(cluster.folder().path().resolve("logs"), folder);
  }

  private List<ClusterStatus.Member> victims(Blow blow, List<ClusterStatus.Member> nodes) {
    List<ClusterStatus.Member> shuffled = dice.shuffled(nodes);
    // A node that has only just returned owns nothing, and would not be missed.
    shuffled.sort(Comparator.comparing(node -> node.partitions() == 0));
    ClusterStatus.Member any = shuffled.getFirst();
    return switch (blow) {
      case KILL, PAUSE, EMPTY_DISK, OLD_DISK, CORRUPT_DISK -> List.of(any);
      case KILL_LEADER, PAUSE_LEADER ->
          List.of(nodes.stream().filter(ClusterStatus.Member::leader).findFirst().orElse(any));
      case KILL_HOST -> nodes.stream().filter(node -> node.host().equals(any.host())).toList();
      case KILL_DURING_RECOVERY -> shuffled.subList(0, 2);
      case KILL_ALL -> nodes;
    };
  }

  private void deal(Blow blow, List<ClusterStatus.Member> victims)
      throws IOException, InterruptedException {
    if (blow == Blow.PAUSE || blow == Blow.PAUSE_LEADER) {
      pause(victims, dice.between(2_000, 12_000));
      return;
    }
    if (blow == Blow.KILL_DURING_RECOVERY) {
      Processes.kill(victims.subList(0, 1));
      Thread.sleep(dice.magnitude(20, 1500));
    }
    Processes.kill(victims);
    Path disk = Path.of(victims.getFirst().dataDir());
    if (blow == Blow.EMPTY_DISK || blow == Blow.OLD_DISK) {
      Folders.delete(disk);
      Disks.copy(backup, disk);
      Folders.delete(backup);
    } else if (blow == Blow.CORRUPT_DISK) {
      Disks.corrupt(disk, dice.fork());
    }
    Thread.sleep(dice.magnitude(100, 6000));
  }

  private static void pause(List<ClusterStatus.Member> victims, long millis)
      throws IOException, InterruptedException {
    Processes.signal("STOP", victims);
    try {
      Thread.sleep(millis);
    } finally {
      Processes.signal("CONT", victims);
    }
  }

  /** Copies the disk as it is at one moment, and lets the copy grow old. */
  private void backUp(List<ClusterStatus.Member> victims) throws IOException, InterruptedException {
    Processes.signal("STOP", victims);
    try {
      // A signal takes a moment to stop every thread.
      Thread.sleep(100);
      Disks.copy(Path.of(victims.getFirst().dataDir()), backup);
    } finally {
      Processes.signal("CONT", victims);
    }
    Thread.sleep(dice.between(2000, 5000));
  }

  private List<ClusterStatus.Member> await(Predicate<ClusterStatus> mended)
      throws InterruptedException {
    long deadline = Recorder.now() + TIME_TO_MEND.toMillis();
    while (true) {
      ClusterStatus status = client.cluster();
      if (mended.test(status)) {
        return status.nodes();
      }
      if (Recorder.now() > deadline) {
        throw new IllegalStateException("the cluster did not mend: " + Json.text(status));
      }
      Thread.sleep(100);
    }
  }
}
