package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.table.Part;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Tags, and snapshots that are replaced or dropped. */
final class VersionDrills {
  private static final List<FaultType> FAULTS =
      List.of(
          FaultType.KILL,
          FaultType.POWER_CUT,
          FaultType.EMPTY_DISK,
          FaultType.ROT_IN_EVERY_FILE,
          FaultType.BLACKOUT,
          FaultType.ELECTION,
          FaultType.PAUSE);

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "TAGS_AMONG_CHANGES",
              DrillSettings.slow(5).withLargeRows(100),
              VersionDrills::tagsAmongChanges),
          new Drill(
              "APPENDS_RACE_REPLACEMENTS",
              DrillSettings.slow(4),
              VersionDrills::appendsRaceReplacements),
          new Drill(
              "THREE_COPIES_THROUGH_A_DROP",
              DrillSettings.slow(5),
              VersionDrills::threeCopiesThroughADrop),
          new Drill(
              "TAGS_AMONG_REFRESHES",
              DrillSettings.of(4).withLargeRows(100),
              VersionDrills::tagsAmongRefreshes),
          new Drill("MANY_TAGS", DrillSettings.of(4), VersionDrills::manyTags),
          new Drill(
              "TAGS_IN_A_CONVERSION",
              DrillSettings.of(4).withPartitionsFollowingSize(),
              VersionDrills::tagsInAConversion));

  private VersionDrills() {}

  static void tagsAmongChanges(DrillCluster cluster) {
    SeededRandom random = cluster.random();
    SnapshotHistory history = new SnapshotHistory(cluster, 8);
    Iterator<Integer> unused = random.shuffled(IntStream.range(8, 15).boxed().toList()).iterator();
    for (FaultType fault : random.shuffled(FAULTS)) {
      history.tag();
      int old = random.pick(history.numbers());
      CompletableFuture<Void> change =
          switch (random.between(0, 2)) {
            case 0 -> history.append(unused.next());
            case 1 -> history.replace(old);
            default -> history.drop(old);
          };
      awaitCommits(cluster, random.between(0, 12));
      cluster.inject(fault, random.pick(cluster.nodes()), 5 * SECOND);
      cluster.await(change);
      cluster.advance(12 * SECOND);
      cluster.settle();
      history.checkPresent();
      history.check(random.pick(history.tags()));
      if (random.chance(0.2)) {
        history.untag(random.pick(history.tags()));
      }
    }
    cluster.advance(12 * SECOND);
    cluster.settle();
    requireThreeCopies(cluster);
    history.tags().forEach(history::check);
    history.tags().forEach(history::untag);
    cluster.deleteEverything();
  }

  /** Whichever commits first, the appended snapshot stays. */
  static void appendsRaceReplacements(DrillCluster cluster) {
    SnapshotHistory history = new SnapshotHistory(cluster, 8);
    for (int number = 8; number < 14; number++) {
      int old = cluster.random().pick(history.numbers());
      CompletableFuture<Void> removal = number % 2 == 0 ? history.replace(old) : history.drop(old);
      awaitCommits(cluster, cluster.random().between(0, 6));
      cluster.await(history.append(number));
      cluster.await(
          removal.exceptionallyCompose(failure ->
              Refusal.of(failure).kind() == Refusal.Kind.PRECONDITION_FAILED
                  ? CompletableFuture.allOf()
                  : CompletableFuture.failedFuture(failure)));
      history.checkPresent();
    }
  }

  static void threeCopiesThroughADrop(DrillCluster cluster) {
    SnapshotHistory history = new SnapshotHistory(cluster, 8);
    for (int number = 0; number < 6; number++) {
      cluster.await(history.drop(number));
      requireThreeCopies(cluster);
    }
    history.checkPresent();
  }

  /** Each refresh gives the leaves other tombstones, and queries read two versions at once. */
  static void tagsAmongRefreshes(DrillCluster cluster) {
    SeededRandom random = cluster.random();
    List<List<Value>> edges = DrillPrograms.tree(random, 1081, 20);
    String leaves = ".decl leaf(x: number) .output leaf\nleaf(y) :- edge(_, y, _), !edge(y, _, _).";
    SavedChain chain =
        new SavedChain(cluster, edges.subList(0, 1000), List.of(DrillPrograms.EDGES + leaves));
    String name = chain.dataset().name();
    IntFunction<List<List<Value>>> leavesAt =
        count ->
            List.copyOf(
                ((Outcome.Fixpoint) DrillPrograms.over(edges.subList(0, count), leaves).expected())
                    .relations()
                    .getOrDefault("leaf", Set.of()));
    for (int count = 1000; count < edges.size(); count += 10) {
      String tag = Integer.toString(count);
      cluster.ask(service -> service.tag(Caller.OPERATOR, tag, name, tag));
      chain.append(edges.subList(count, count + 10));
      long refresh = chain.beginRefresh();
      cluster.inject(random.pick(FAULTS), random.pick(cluster.nodes()), 2 * SECOND);
      chain.await(refresh);
      cluster.advance(3 * SECOND);
      cluster.settle();
      int earlier = 10 * random.between(100, count / 10);
      String comparison =
          """
          .decl leaf(x: number) .decl old(x: number) .decl either(x: number) .decl gone(x: number)
          .input leaf .input old(dataset="%1$s@%2$d", relation="leaf")
          .input either(dataset="%1$s@%2$d", relation="leaf")
          .input either(dataset="%1$s", relation="leaf")
          .output leaf, old, either, gone
          gone(x) :- old(x), !leaf(x).
          """
              .formatted(name, earlier);
      List<List<Value>> old = leavesAt.apply(earlier);
      List<List<Value>> now = leavesAt.apply(count + 10);
      var rows = Map.of("leaf", now, "old", old, "either", Lists.concat(old, now));
      cluster.finish(
          cluster.submitOver(name, Example.of(comparison, rows, ExampleSize.COMPONENTS)));
    }
  }

  static void manyTags(DrillCluster cluster) {
    SnapshotHistory history = new SnapshotHistory(cluster, 2);
    int most = 0;
    for (int number = 2; number < 64; number++) {
      cluster.advance(2 * SECOND);
      cluster.assertAtMost(
          "copies of a row", copiesOfARow(cluster), history.tags().size() < 8 ? 1 : 5);
      most = Math.max(most, present(cluster).relations().getFirst().tables().size());
      history.tag();
      cluster.await(history.append(number));
    }
    cluster.assertAtMost("segments among 62 tags", most, 12);
    history.checkPresent();
    history.check(cluster.random().pick(history.tags()));
  }

  static void tagsInAConversion(DrillCluster cluster) {
    SnapshotHistory history = new SnapshotHistory(cluster, 5);
    history.tag();
    cluster.await(history.drop(2));
    for (int number = 5; number < 9; number++) {
      history.tag();
      cluster.await(history.append(number));
    }
    double before = copiesOfARow(cluster);
    Set<Long> unconverted = storedTables(cluster);
    while (cluster.nodes().size() < 15) {
      cluster.inject(FaultType.NEW_HOST, cluster.nodes().getFirst(), 0);
    }
    for (int waits = 0; waits < 30 && !unconverted.isEmpty(); waits++) {
      cluster.advance(10 * SECOND);
      unconverted.retainAll(storedTables(cluster));
    }
    cluster.assertAtMost("tables that were not converted", unconverted.size(), 0);
    cluster.assertAtMost("copies of a row", copiesOfARow(cluster), before);
    history.checkPresent();
    history.tags().forEach(history::check);
  }

  private static void requireThreeCopies(DrillCluster cluster) {
    cluster.assertAtMost(
        "parts with fewer than three copies",
        cluster.copies().stored().stream().filter(part -> cluster.copies().hosts(part) < 3).count(),
        0);
  }

  private static void awaitCommits(DrillCluster cluster, int commits) {
    for (int left = commits; left > 0; left--) {
      cluster.awaitCommit(SECOND);
    }
  }

  /** The rows of all versions' tables, for each row that the data set has now. */
  private static double copiesOfARow(DrillCluster cluster) {
    Catalogue state = cluster.state();
    ToDoubleFunction<Collection<Long>> rows =
        tables ->
            tables.stream()
                .mapToDouble(table -> (double) state.table(table).statistics().rows())
                .sum();
    return rows.applyAsDouble(storedTables(cluster))
        / rows.applyAsDouble(present(cluster).tables());
  }

  private static Set<Long> storedTables(DrillCluster cluster) {
    return cluster.copies().stored().stream()
        .map(Part::table)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static DatasetEntry present(DrillCluster cluster) {
    return cluster.state().find(DatasetEntry.class, SnapshotHistory.NAME).orElseThrow();
  }
}
