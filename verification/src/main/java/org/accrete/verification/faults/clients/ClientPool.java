package org.accrete.verification.faults.clients;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.api.ClusterStatus;
import org.accrete.verification.faults.history.Event.Finished;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.programs.SeededRandom;

/** Several analysts with mixed work, some specialists, and a thread that polls the status. */
public final class ClientPool {
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(400);
  private static final List<String> POLLED = List.of("cluster", "datasets", "cluster", "queries");

  private final TargetCluster target;
  private final Recorder recorder;
  private final SeededRandom random;
  private final RecordingTransport transport;
  private final Client operator;
  private final AtomicBoolean closing = new AtomicBoolean();
  private final List<Thread> analysts = new ArrayList<>();
  private final List<AnalystSession> sessions = new ArrayList<>();
  private final Set<String> unfinished = ConcurrentHashMap.newKeySet();
  private final Thread poller;

  /** An analyst that does only one kind of work. */
  public enum Specialist {
    LONG,
    HEAVY,
    HOSTILE,
    APPENDING,
    REPLACING,
    OVERSIZED
  }

  private interface Job {
    void workAt(AnalystSession session) throws IOException, InterruptedException;
  }

  /** Starts them. The seed decides their work; the timing of a real cluster does the rest. */
  public ClientPool(
      TargetCluster target,
      Recorder recorder,
      long seed,
      int size,
      Set<Specialist> specialists,
      long mostRows) {
    this.target = target;
    this.recorder = recorder;
    this.random = new SeededRandom(seed);
    this.transport = target.recordingTransport("operator", target.operatorToken(), recorder);
    this.operator = target.connect(transport, random);
    for (int number = 0; number < size; number++) {
      startAnalyst(
          "s" + seed + "a" + number, session -> new MixedAnalyst(session, mostRows).work(closing));
    }
    for (Specialist specialist : EnumSet.copyOf(specialists)) {
      startAnalyst(
          "s" + seed + specialist.name().toLowerCase(Locale.ROOT), job(specialist, mostRows));
    }
    poller = Thread.ofPlatform().daemon().start(this::pollStatus);
  }

  /** Whether every node is up, and everything has its copies. */
  public static boolean isSafe(ClusterStatus status) {
    return !status.degraded()
        && status.underReplicated() == 0
        && status.nodes().stream().allMatch(node -> node.state() == ClusterStatus.State.UP);
  }

  /** Whether, besides, every node owns partitions that is not left to coordinate. */
  public static boolean isWhole(ClusterStatus status) {
    return isSafe(status)
        && status.nodes().stream().allMatch(node -> node.partitions() > 0 || status.spares(node));
  }

  /** Call it once the faults have stopped: gives the work and the repairs so long to finish. */
  public void finish(Duration grace) throws InterruptedException {
    closing.set(true);
    long deadline = Recorder.now() + grace.toMillis();
    for (Thread analyst : analysts) {
      analyst.join(Duration.ofMillis(deadline - Recorder.now()));
    }
    poller.interrupt();
    poller.join();
    Thread repairs = Thread.ofPlatform().daemon().start(this::awaitRepairs);
    repairs.join(Duration.ofMillis(deadline - Recorder.now()));
    recorder.write(new Finished(Recorder.now(), unfinished.stream().sorted().toList()));
    repairs.interrupt();
    analysts.forEach(Thread::interrupt);
    repeatSlowQueries(grace);
  }

  /** All analysts at once, so that the cluster is about as busy as it was under the faults. */
  private void repeatSlowQueries(Duration grace) throws InterruptedException {
    long deadline = Recorder.now() + grace.toMillis();
    List<Thread> repeats =
        sessions.stream()
            .filter(session -> !unfinished.contains(session.analyst))
            .map(session -> Thread.ofPlatform().daemon().start(session::repeatSlowQueries))
            .toList();
    for (Thread repeat : repeats) {
      repeat.join(Duration.ofMillis(deadline - Recorder.now()));
    }
  }

  private Job job(Specialist specialist, long mostRows) {
    return switch (specialist) {
      case LONG -> session -> new HeavyAnalyst(session, mostRows).runLongQueries(closing);
      case HEAVY -> session -> new HeavyAnalyst(session, mostRows).runStressQueries(closing);
      case HOSTILE -> session -> new HostileAnalyst(session).work(closing);
      case APPENDING -> session -> new AppendingAnalyst(session, mostRows).work(closing);
      case REPLACING -> session -> new ReplacingAnalyst(session, mostRows).work(closing);
      case OVERSIZED -> session -> new HeavyAnalyst(session, mostRows).runOversizedQueries(closing);
    };
  }

  private void startAnalyst(String name, Job job) {
    AnalystSession session = new AnalystSession(name, target, operator, recorder, random.fork());
    unfinished.add(name);
    sessions.add(session);
    analysts.add(Thread.ofPlatform().daemon().start(() -> work(session, job)));
  }

  private void work(AnalystSession session, Job job) {
    try {
      job.workAt(session);
      unfinished.remove(session.analyst);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException | ClusterError _) {
      // Interrupted, and on record as unfinished.
    }
  }

  private void pollStatus() {
    try {
      for (int turn = 0; ; turn++) {
        transport.requestOnce(
            random.pick(target.addresses()), "GET", POLLED.get(turn % POLLED.size()));
        Thread.sleep(BETWEEN_POLLS);
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private void awaitRepairs() {
    try {
      operator.datasets();
      while (!isWhole(operator.cluster())) {
        Thread.sleep(BETWEEN_POLLS);
      }
    } catch (InterruptedException | ClusterError _) {
      // The last status on record shows what is missing.
    }
  }
}
