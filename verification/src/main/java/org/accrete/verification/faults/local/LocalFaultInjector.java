package org.accrete.verification.faults.local;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.accrete.cli.files.Folders;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.Json;
import org.accrete.verification.faults.clients.ClientPool;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.programs.SeededRandom;

/**
 * Does one fault after another to a local cluster, and undoes each.
 *
 * <p>It never destroys more than can be survived: it strikes only when the cluster itself says that
 * everything has its copies, and harms the disks of one host or rack at a time. Every other fault
 * also waits until all nodes have their partitions back, and the rest fall while some may not.
 */
public final class LocalFaultInjector {
  private static final Duration TIME_TO_REPAIR = Duration.ofMinutes(3);

  /** What can be done to a cluster on one machine. */
  public enum LocalFault {
    KILL,
    KILL_LEADER,
    KILL_HOST,
    PAUSE,
    PAUSE_LEADER,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_DISK,
    /** The files of a running node change, and keep their sizes and times. */
    ROT,
    KILL_DURING_RECOVERY,
    KILL_ALL,
    /** It stays away until another node has its place, and then comes back as a new machine. */
    LOSE_COORDINATOR,
    /** One coordinator restarts just as the leader is paused, so none may have a quorum. */
    RESTART_AND_PAUSE_LEADER,
    WRONG_START,
    /** All of a rack's disks are wiped. That may cost no more than the crash of one machine. */
    LOSE_RACK
  }

  private final LocalCluster cluster;
  private final Client client;
  private final Path backup;
  private final SeededRandom random;
  private final Terminal terminal;
  private final List<String> founders;
  private final List<LocalFault> kinds;
  private final List<LocalFault> planned = new ArrayList<>();

  public LocalFaultInjector(
      LocalCluster cluster,
      Set<LocalFault> kinds,
      Path scratch,
      SeededRandom random,
      Terminal terminal)
      throws IOException {
    this.cluster = cluster;
    this.kinds = kinds.stream().sorted().toList();
    this.client = cluster.folder().connect(TIME_TO_REPAIR);
    this.backup = scratch.resolve("backup");
    this.random = random;
    this.terminal = terminal;
    founders =
        client.cluster().nodes().stream()
            .filter(ClusterStatus.Member::coordinator)
            .map(ClusterStatus.Member::id)
            .toList();
  }

  /** Every kind of fault comes once before any comes again. */
  public Fault injectNext() throws IOException, InterruptedException {
    if (planned.isEmpty()) {
      planned.addAll(random.shuffled(kinds));
    }
    LocalFault localFault = planned.removeLast();
    Thread.sleep(random.between(500, 3000));
    List<ClusterStatus.Member> nodes =
        await(planned.size() % 2 == 0 ? ClientPool::isWhole : ClientPool::isSafe);
    List<ClusterStatus.Member> victims = victims(localFault, nodes);
    if (localFault == LocalFault.OLD_DISK) {
      backUp(victims);
      await(ClientPool::isSafe);
    }
    long begun = Recorder.now();
    nodes.forEach(LocalFaultInjector::requireAlive);
    inject(localFault, victims);
    // The start would hide that one of the others had exited.
    nodes.stream()
        .filter(node -> !victims.contains(node))
        .forEach(LocalFaultInjector::requireAlive);
    cluster.start(terminal);
    boolean oneHost = victims.stream().map(ClusterStatus.Member::host).distinct().count() == 1;
    boolean isCrash = oneHost || localFault == LocalFault.LOSE_RACK;
    return new Fault(
        begun,
        Recorder.now(),
        isCrash ? Fault.Kind.CRASH : Fault.Kind.OUTAGE,
        victims.stream().map(ClusterStatus.Member::id).toList(),
        localFault.name().toLowerCase(Locale.ROOT).replace('_', ' '));
  }

  /** Waits, under the same load, until the last fault's victims too have their partitions back. */
  public void awaitRepair() throws InterruptedException {
    await(ClientPool::isWhole);
  }

  /** Copies the nodes' logs to a folder that outlasts the cluster. */
  public void keepLogs(Path folder) throws IOException {
    Folders.delete(folder);
    DiskFaults.copy(cluster.folder().path().resolve("logs"), folder);
  }

  private List<ClusterStatus.Member> victims(
      LocalFault localFault, List<ClusterStatus.Member> nodes) {
    List<ClusterStatus.Member> shuffled = random.shuffled(nodes);
    // A node that has only just returned owns nothing, and would not be missed.
    shuffled.sort(Comparator.comparing(node -> node.partitions() == 0));
    ClusterStatus.Member any = shuffled.getFirst();
    return switch (localFault) {
      case KILL, PAUSE, EMPTY_DISK, OLD_DISK, CORRUPT_DISK, ROT -> List.of(any);
      case KILL_LEADER, PAUSE_LEADER ->
          List.of(nodes.stream().filter(ClusterStatus.Member::leader).findFirst().orElse(any));
      case KILL_HOST -> nodes.stream().filter(node -> node.host().equals(any.host())).toList();
      case LOSE_RACK ->
          nodes.stream().filter(node -> Objects.equals(node.rack(), any.rack())).toList();
      case KILL_DURING_RECOVERY -> shuffled.subList(0, 2);
      case KILL_ALL -> nodes;
      case LOSE_COORDINATOR ->
          shuffled.stream().filter(ClusterStatus.Member::coordinator).limit(1).toList();
      case RESTART_AND_PAUSE_LEADER ->
          shuffled.stream()
              .filter(ClusterStatus.Member::coordinator)
              .sorted(Comparator.comparing(node -> !node.leader()))
              .limit(2)
              .toList();
      case WRONG_START ->
          nodes.stream()
              .filter(node -> node.coordinator() || founders.contains(node.id()))
              .toList();
    };
  }

  private void inject(LocalFault localFault, List<ClusterStatus.Member> victims)
      throws IOException, InterruptedException {
    ClusterStatus.Member first = victims.getFirst();
    Path disk = Path.of(first.dataDir());
    switch (localFault) {
      case PAUSE, PAUSE_LEADER -> pause(victims, random.between(2_000, 12_000));
      case KILL, KILL_LEADER, KILL_HOST, KILL_ALL -> killForAWhile(victims);
      case KILL_DURING_RECOVERY -> {
        ProcessSignals.kill(List.of(first));
        Thread.sleep(random.logUniform(20, 1500));
        // The first one's process id may be another process's by now.
        killForAWhile(victims.subList(1, victims.size()));
      }
      case EMPTY_DISK, OLD_DISK -> {
        killForAWhile(victims);
        Folders.delete(disk);
        DiskFaults.copy(backup, disk);
        Folders.delete(backup);
      }
      case CORRUPT_DISK -> {
        killForAWhile(victims);
        DiskFaults.corrupt(disk, random.fork());
      }
      case LOSE_RACK -> {
        killForAWhile(victims);
        for (ClusterStatus.Member victim : victims) {
          Folders.delete(Path.of(victim.dataDir()));
        }
      }
      case ROT -> rot(first);
      case LOSE_COORDINATOR -> {
        ProcessSignals.kill(victims);
        Folders.delete(disk);
        await(status ->
            !status.degraded()
                && status.nodes().stream()
                    .noneMatch(node -> node.coordinator() && node.id().equals(first.id())));
      }
      case RESTART_AND_PAUSE_LEADER -> restartWhilePaused(victims.getLast(), first);
      case WRONG_START -> WrongStart.play(cluster, victims);
    }
  }

  private void killForAWhile(List<ClusterStatus.Member> victims) throws InterruptedException {
    ProcessSignals.kill(victims);
    Thread.sleep(random.logUniform(100, 6000));
  }

  private void restartWhilePaused(ClusterStatus.Member restarted, ClusterStatus.Member paused)
      throws IOException, InterruptedException {
    ProcessSignals.kill(List.of(restarted));
    FutureTask<ClusterStatus> restart = new FutureTask<>(() -> cluster.start(terminal));
    Thread starter = Thread.ofPlatform().start(restart);
    pause(List.of(paused), random.between(8_000, 12_000));
    // If it failed, so will the start that follows every fault.
    starter.join();
  }

  /** The node must live through it. The next fault may well come before it has found all of it. */
  private void rot(ClusterStatus.Member victim) throws IOException, InterruptedException {
    DiskFaults.rot(Path.of(victim.dataDir(), "store", "parts"), random.fork());
    Thread.sleep(random.between(4_000, 8_000));
    requireAlive(victim);
  }

  private static void requireAlive(ClusterStatus.Member node) {
    if (ProcessHandle.of(node.pid()).filter(ProcessHandle::isAlive).isEmpty()) {
      throw new IllegalStateException(node.id() + " exited by itself");
    }
  }

  private static void pause(List<ClusterStatus.Member> victims, long millis)
      throws IOException, InterruptedException {
    ProcessSignals.signal("STOP", victims);
    try {
      Thread.sleep(millis);
    } finally {
      ProcessSignals.signal("CONT", victims);
    }
  }

  /** Copies the disk as it is at one moment, and lets the copy grow old. */
  private void backUp(List<ClusterStatus.Member> victims) throws IOException, InterruptedException {
    ProcessSignals.signal("STOP", victims);
    try {
      // A signal takes a moment to stop every thread.
      Thread.sleep(100);
      DiskFaults.copy(Path.of(victims.getFirst().dataDir()), backup);
    } finally {
      ProcessSignals.signal("CONT", victims);
    }
    Thread.sleep(random.between(2000, 5000));
  }

  private List<ClusterStatus.Member> await(Predicate<ClusterStatus> repaired)
      throws InterruptedException {
    long deadline = Recorder.now() + TIME_TO_REPAIR.toMillis();
    while (true) {
      ClusterStatus status = client.cluster();
      if (repaired.test(status)) {
        return status.nodes();
      }
      if (Recorder.now() > deadline) {
        throw new IllegalStateException("the cluster did not repair itself: " + Json.text(status));
      }
      Thread.sleep(100);
    }
  }
}
