package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.MadePart;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.query.QueryState;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.TaskHistory;

/** Faults in each step of a stage that runs as tasks. */
final class TaskDrills {
  private static final double MINUTE = 60;
  private static final long POLL_NANOS = SECOND / 50;

  private static final String MEMBER =
      ".decl member(particle: number, snapshot: number, halo: number) .input member\n";

  /** A task that is left out changes it, and so does one that counts twice. */
  private static final String COUNTS =
      """
      .decl total(later: number, earlier: number, count particle: number) .output total
      total(h, a, p) :- member(p, s, h), member(p, s - 1, a).
      """;

  private static final String SUMS =
      """
      .decl total(halo: number, ids: number) .output total
      total(h, t) :- member(_, _, h), t = sum p : { member(p, s, h), s >= 0 }.
      """;

  /** It has an exchange, symbols and a least value. */
  private static final String JOINS =
      """
      .decl first(name: symbol, min particle: number) .output first
      first(to_string(a), p) :- member(p, _, h), member(h + p, s, a), s < 2.
      """;

  /** Where a stage is. */
  private enum Step {
    SCANNING,
    EXCHANGING,
    PULLING_FOR_PARTS,
    SOME_PARTS_MADE
  }

  private static final DrillSettings USUAL = DrillSettings.slow(5).withVectorsOf(16).withTasks();

  private static final DrillSettings SMALL = USUAL.withSmallTasks();

  static final List<Drill> ALL =
      List.of(
          inEachStep("TASKS_KILLED", USUAL, FaultType.KILL, FaultType.POWER_CUT),
          inEachStep("TASKS_PAUSED", USUAL, FaultType.PAUSE),
          inEachStep("TASKS_WIPED", USUAL, FaultType.EMPTY_DISK, FaultType.ROT_IN_EVERY_FILE),
          inEachStep("TASKS_CUT_OFF", USUAL, FaultType.PARTITION, FaultType.ONE_WAY_PARTITION),
          new Drill("TASKS_COUNTED_AFRESH", USUAL, TaskDrills::countedAfresh),
          new Drill("TASKS_SUMMED_AFRESH", USUAL, TaskDrills::summedAfresh),
          new Drill(
              "TASKS_MADE_IN_SLICES", DrillSettings.slow(3).withTasks(), TaskDrills::inSlices),
          new Drill("TASKS_OF_A_LOST_NODE", USUAL, TaskDrills::ofALostNode),
          new Drill("TASKS_BESIDE_A_SLOW_NODE", USUAL, TaskDrills::besideASlowNode),
          new Drill("TASKS_THAT_MEET_AN_ERROR", USUAL, TaskDrills::withAnError),
          new Drill(
              "TASKS_BEYOND_LIMITS",
              DrillSettings.of(4).withVectorsOf(64).withTasks(),
              TaskDrills::beyondLimits),
          new Drill("TASKS_THAT_ARE_TOO_LONG", USUAL, TaskDrills::tooLong),
          inEachStep(
              "SMALL_TASKS_UNDER_FAULTS",
              SMALL,
              FaultType.KILL,
              FaultType.PAUSE,
              FaultType.EMPTY_DISK,
              FaultType.PARTITION),
          new Drill("SMALL_TASKS_OF_A_LOST_NODE", SMALL, TaskDrills::ofALostNode),
          new Drill("SMALL_TASKS_BESIDE_A_SLOW_NODE", SMALL, TaskDrills::besideASlowNode),
          new Drill(
              "SMALL_TASKS_ASK_BY_MACHINE",
              DrillSettings.of(12).withRealLimits().withSmallTasks(),
              TaskDrills::byMachine));

  private TaskDrills() {}

  /** The leader is the victim in every other step, and the seed decides in which. */
  private static Drill inEachStep(String name, DrillSettings settings, FaultType... faults) {
    return new Drill(
        name,
        settings,
        cluster -> {
          Example job = job(COUNTS + JOINS, members(cluster.random(), 150, 6));
          int turn = cluster.random().below(2);
          long query = -1;
          for (Step step : Step.values()) {
            FaultType fault = cluster.random().pick(List.of(faults));
            boolean ofLeader = turn++ % 2 == 0;
            AtomicBoolean struck =
                strikeIn(
                    cluster,
                    step,
                    sender ->
                        cluster.inject(
                            fault,
                            ofLeader ? cluster.state().epoch().leader() : sender,
                            DrillCluster.EVICTING_PAUSE));
            query = query < 0 ? cluster.submitClustered(job, "particle") : again(cluster, query);
            finishAsTasks(cluster, query);
            cluster.assertAtMost("faults that never came in " + step, struck.get() ? 0 : 1, 0);
            cluster.advance(DrillCluster.EVICTING_PAUSE);
            cluster.settle();
          }
          cluster.deleteEverything();
        });
  }

  /**
   * The runs of a source that is lost half way are made again with less memory, in other slices.
   */
  private static void countedAfresh(DrillCluster cluster) {
    AtomicBoolean struck = loseASource(cluster);
    Example job = job(COUNTS, members(cluster.random(), 900, 40));
    finishAsTasks(cluster, cluster.submitClustered(job, "particle"));
    cluster.assertAtMost("faults that never came", struck.get() ? 0 : 1, 0);
  }

  /** The same for sums, whose maker keeps the rows of both attempts, and must pick among them. */
  private static void summedAfresh(DrillCluster cluster) {
    Example job = job(SUMS, members(cluster.random(), 900, 1_000));
    long query = cluster.submitClustered(job, "particle");
    cluster.timeline().runUntil(() -> isSumming(cluster), 120 * SECOND);
    AtomicBoolean struck = loseASource(cluster);
    finishAsTasks(cluster, query);
    cluster.assertAtMost("faults that never came", struck.get() ? 0 : 1, 0);
  }

  private static boolean isSumming(DrillCluster cluster) {
    return cluster.state().all(RunningStage.class).stream()
        .flatMap(stage -> stage.plan().stores().stream())
        .flatMap(store -> store.seal().stream())
        .anyMatch(seal -> seal.reduction().isPresent());
  }

  private static AtomicBoolean loseASource(DrillCluster cluster) {
    return strikeIn(
        cluster,
        Step.PULLING_FOR_PARTS,
        sender -> {
          cluster.nodes().forEach(node -> cluster.spillAt(node, 4 << 10));
          cluster.inject(FaultType.KILL, sender, DrillCluster.EVICTING_PAUSE);
        });
  }

  private static void inSlices(DrillCluster cluster) {
    boolean[] sliced = {false};
    strikeIn(
        cluster,
        Step.SOME_PARTS_MADE,
        victim -> {
          sliced[0] = passes(cluster).anyMatch(pass -> pass.shape().slices() > 1);
          cluster.inject(FaultType.KILL, victim, 5 * SECOND);
        });
    Example job = job(COUNTS, members(cluster.random(), 500, 1_000));
    finishAsTasks(cluster, cluster.submitClustered(job, "particle"));
    cluster.assertAtMost("tables that had no slices", sliced[0] ? 0 : 1, 0);
  }

  /** No row is joined again but the lost node's, and the others do not wait for its eviction. */
  private static void ofALostNode(DrillCluster cluster) {
    long first =
        cluster.submitClustered(job(COUNTS, members(cluster.random(), 1_500, 4)), "particle");
    QueryReport calm = finishAsTasks(cluster, first);
    strikeIn(
        cluster,
        Step.PULLING_FOR_PARTS,
        _ -> cluster.destroy(List.of(cluster.workers().getFirst())));
    QueryReport ended = finishAsTasks(cluster, again(cluster, first));
    cluster.assertAtMost("recoveries too few", 1 - ended.recoveries().size(), 0);
    cluster.assertAtMost("seconds that the loss cost", ended.seconds() - calm.seconds(), 15);
  }

  /** On the exchange, all would go at that node's pace until it was found to be sick. */
  private static void besideASlowNode(DrillCluster cluster) {
    long first =
        cluster.submitClustered(job(COUNTS, members(cluster.random(), 1_500, 4)), "particle");
    QueryReport calm = finishAsTasks(cluster, first);
    cluster.inject(
        FaultType.SLOW_PROCESSORS, cluster.random().pick(cluster.workers()), 300 * SECOND);
    QueryReport ended = finishAsTasks(cluster, again(cluster, first));
    cluster.assertAtMost("times as long", ended.seconds() / calm.seconds(), 2.5);
  }

  /** Rows that are exchanged and then stay put take a frame each way for each pair of nodes. */
  private static void byMachine(DrillCluster cluster) {
    String rules =
        """
        .decl next(particle: number, min halo: number) .output next
        next(q, a) :- member(p, 0, h), q = h + p, member(q, 1, a).
        """;
    long first =
        cluster.submitClustered(job(rules, members(cluster.random(), 3_000, 6)), "particle");
    finishAsTasks(cluster, first);
    int[] frames = {0};
    cluster
        .network()
        .watch(frame -> frames[0] += frame.traffic() == Network.Traffic.RANGES ? 1 : 0);
    finishAsTasks(cluster, again(cluster, first));
    double pairs = Math.pow(cluster.nodes().size(), 2);
    cluster.assertAtMost("frames for each pair of nodes", frames[0] / pairs, 3);
  }

  /** Only the log tells the next leader of the error, once the task's node has gone too. */
  private static void withAnError(DrillCluster cluster) {
    String rules =
        """
        .decl ratio(halo: number, value: number) .output ratio
        ratio(h, 1000 / (p - 7)) :- member(p, _, h).
        """;
    strikeIn(cluster, Step.SOME_PARTS_MADE, any -> cluster.inject(FaultType.BLACKOUT, any, SECOND));
    long query = cluster.submitClustered(job(rules, members(cluster.random(), 150, 6)), "particle");
    QueryState state = finishAsTasks(cluster, query).state();
    cluster.assertAtMost("answers despite the error", state == QueryState.FAILED ? 0 : 1, 0);
  }

  /** The rows pass a quota, and then fill the disks. Each query is told why, and leaves nothing. */
  private static void beyondLimits(DrillCluster cluster) {
    String rules =
        """
        .decl many(id: number, halo: number) .output many
        many((p * 8 + s) * 7919 * k % 1000003, h) :- member(p, s, h), k = range(0, 20 + h).
        """;
    long first =
        cluster.submitClustered(job(COUNTS, members(cluster.random(), 150, 6)), "particle");
    Optional<String> dataset = finishAsTasks(cluster, first).dataset();
    failsFor(cluster, "quota", request("small", MEMBER + rules, dataset, 16 << 10));
    cluster.assertAtMost("stages that kept their tasks", 1 - cluster.taskHistory().givenUp(), 0);
    cluster.advance(10 * SECOND);
    cluster.limitDisks(cluster.mostBytesUsed() + 15_000);
    cluster.expectShortage();
    int begun = cluster.taskHistory().begun();
    failsFor(cluster, "disks are full", request("large", MEMBER + rules, dataset, 0));
    cluster.assertAtMost(
        "stages too few that ran as tasks", begun + 1 - cluster.taskHistory().begun(), 0);
    cluster.deleteEverything();
  }

  private static QueryRequest request(
      String id, String text, Optional<String> dataset, long quotaBytes) {
    return new QueryRequest(
        id, Example.FILE, text, dataset, Map.of(), Optional.empty(), 0, quotaBytes);
  }

  private static void failsFor(DrillCluster cluster, String cause, QueryRequest request) {
    long query = cluster.ask(service -> service.submit(Caller.OPERATOR, request)).id();
    cluster.awaitEnd(query);
    QueryReport ended = cluster.status(query);
    if (ended.state() != QueryState.FAILED || !ended.reason().contains(cause)) {
      throw new AssertionError(
          "not failed for '%s', but %s: %s".formatted(cause, ended.state(), ended.reason()));
    }
  }

  /** Each task would take minutes, so the stage goes to the exchange, whose work is saved. */
  private static void tooLong(DrillCluster cluster) {
    String rules =
        """
        .decl near(halo: number, other: number) .output near
        near(h, a) :- member(p, s, h), k = range(0, TRIES), member(p, s - 1 - 16 * k, a).
        """;
    Example job =
        DrillPrograms.withRepeatedWork(
            MEMBER + rules, Map.of("member", members(cluster.random(), 300, 4)), 100);
    long first = cluster.submitClustered(job, "particle");
    double undisturbed = cluster.finish(first).seconds();
    cluster.assertAtMost("seconds that the query is too short", 2 * MINUTE - undisturbed, 0);
    long query = again(cluster, first);
    cluster.advance(((long) (undisturbed * SECOND)) * cluster.random().between(80, 95) / 100);
    cluster.inject(FaultType.POWER_CUT, cluster.random().pick(cluster.nodes()), 5 * SECOND);
    cluster.assertAtMost(
        "seconds that the crash cost", cluster.finish(query).seconds() - undisturbed, MINUTE);
    cluster.assertAtMost("stages that kept their tasks", 2 - cluster.taskHistory().givenUp(), 0);
  }

  private static long again(DrillCluster cluster, long query) {
    cluster.dropViewsUnder(query);
    return cluster.submitAgain(query);
  }

  private static QueryReport finishAsTasks(DrillCluster cluster, long query) {
    QueryReport ended = cluster.finish(query);
    TaskHistory tasks = cluster.taskHistory();
    cluster.assertAtMost("stages too few that ran as tasks", 1 - tasks.begun(), 0);
    cluster.assertAtMost("stages that gave up their tasks", tasks.givenUp(), 0);
    return ended;
  }

  /** Runs the fault once, on a node that is busy with that step. Says whether it has. */
  private static AtomicBoolean strikeIn(DrillCluster cluster, Step step, Consumer<NodeId> fault) {
    AtomicBoolean struck = new AtomicBoolean();
    Consumer<NodeId> once =
        victim -> {
          if (!struck.getAndSet(true)) {
            cluster.timeline().after(0, () -> fault.accept(victim));
          }
        };
    if (step == Step.SCANNING || step == Step.SOME_PARTS_MADE) {
      poll(cluster, step, () -> once.accept(cluster.random().pick(cluster.nodes())));
      return struck;
    }
    int[] framesLeft = {cluster.random().between(10, 40)};
    cluster
        .network()
        .watch(frame -> {
          if (!struck.get()
              && frame.traffic() == Network.Traffic.RANGES
              && isIn(cluster, step)
              && --framesLeft[0] == 0) {
            once.accept(frame.from());
          }
        });
    return struck;
  }

  private static void poll(DrillCluster cluster, Step step, Runnable action) {
    if (isIn(cluster, step)) {
      cluster.timeline().after(step == Step.SCANNING ? SECOND / 4 : 0, action);
    } else {
      cluster.timeline().after(POLL_NANOS, () -> poll(cluster, step, action));
    }
  }

  private static boolean isIn(DrillCluster cluster, Step step) {
    Catalogue state = cluster.state();
    return state.all(RunningStage.class).stream().anyMatch(stage -> stage.plan().runsAsTasks())
        && switch (step) {
          case SCANNING, EXCHANGING -> passes(cluster).findAny().isEmpty();
          case PULLING_FOR_PARTS -> passes(cluster).findAny().isPresent();
          case SOME_PARTS_MADE ->
              passes(cluster).anyMatch(pass -> !state.all(MadePart.class, pass.table()).isEmpty());
        };
  }

  private static Stream<PassEntry> passes(DrillCluster cluster) {
    return cluster.state().all(PassEntry.class).stream().filter(PassEntry::isOfStage);
  }

  private static Example job(String rules, List<List<Value>> members) {
    return Example.of(MEMBER + rules, Map.of("member", members), ExampleSize.COMPONENTS);
  }

  /** Each particle is in one of so many haloes, in each of eight snapshots. */
  private static List<List<Value>> members(SeededRandom random, int particles, int haloes) {
    List<List<Value>> rows = new ArrayList<>();
    for (int particle = 0; particle < particles; particle++) {
      for (int snapshot = 0; snapshot < 8; snapshot++) {
        rows.add(List.of(Value.of(particle), Value.of(snapshot), Value.of(random.below(haloes))));
      }
    }
    return rows;
  }
}
