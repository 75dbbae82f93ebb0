package org.accrete.verification.simulator.drills;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Versioned;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotColumn;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;

/** A simulation's data set, and the rows that it and each of its tags must have. */
final class SnapshotHistory {
  static final String NAME = "box";

  private static final String DECLARATIONS =
      """
      .decl member(particle: number, snapshot: number, halo: number) .input member
      .decl velocity(halo: number, vmax: number) .input velocity
      """;

  /** It shows every row, and probes {@code member} both by its key and by a cached index. */
  private static final String PROGRAM =
      DECLARATIONS
          + """
          .decl fast(particle: number, snapshot: number, vmax: number) .decl link(from: number, to: number)
          .output member, velocity, fast, link
          fast(p, s, v) :- velocity(h, v), v < 2, member(p, s, h).
          link(h, g) :- member(p, s, h), member(p, s + 1, g).
          """;

  private final DrillCluster cluster;
  private final List<Relation> relations = Compiler.compile(Example.FILE, DECLARATIONS).inputs();
  private final TreeMap<Integer, Map<String, List<List<Value>>>> snapshots = new TreeMap<>();
  private final Map<String, Example> tags = new TreeMap<>();
  private int requests;

  SnapshotHistory(DrillCluster cluster, int first) {
    this.cluster = cluster;
    IntStream.range(0, first).forEach(number -> cluster.await(append(number)));
  }

  List<Integer> numbers() {
    return List.copyOf(snapshots.keySet());
  }

  List<String> tags() {
    return List.copyOf(tags.keySet());
  }

  CompletableFuture<Void> append(int number) {
    LoadRequest request = request(number, !snapshots.isEmpty());
    return load(number, service -> service.beginLoad(Caller.OPERATOR, request));
  }

  CompletableFuture<Void> replace(int number) {
    LoadRequest request = request(number, false);
    Origin origin = decidedNow();
    return load(number, service -> service.from(origin).beginReplacement(Caller.OPERATOR, request));
  }

  CompletableFuture<Void> drop(int number) {
    String id = nextId();
    Origin origin = decidedNow();
    return cluster
        .load(
            service ->
                service
                    .from(origin)
                    .beginSnapshotDrop(
                        Caller.OPERATOR, id, NAME, SnapshotList.between(number, number)),
            Map.of())
        .thenRun(() -> snapshots.remove(number));
  }

  void tag() {
    String tag = nextId();
    cluster.ask(service -> service.tag(Caller.OPERATOR, tag, NAME, tag));
    tags.put(tag, present());
  }

  void untag(String tag) {
    Origin origin = decidedNow();
    cluster.ask(service -> service.from(origin).untag(Caller.OPERATOR, tag, NAME, tag));
    tags.remove(tag);
  }

  void checkPresent() {
    cluster.finish(cluster.submitOver(NAME, present()));
  }

  void check(String tag) {
    cluster.finish(
        cluster.submitOver(DatasetName.ofTag(NAME, tag), Objects.requireNonNull(tags.get(tag))));
  }

  private Example present() {
    Map<String, List<List<Value>>> all = new TreeMap<>();
    snapshots
        .values()
        .forEach(snapshot ->
            snapshot.forEach(
                (name, rows) -> all.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(rows)));
    return Example.of(PROGRAM, all, ExampleSize.COMPONENTS);
  }

  /** Its haloes have the least and the greatest id that the snapshot can have. */
  private CompletableFuture<Void> load(
      int number, Function<ClusterService, CompletableFuture<Long>> begin) {
    List<Value> haloes =
        LongStream.of(0, 1, SnapshotColumn.IDS_PER_SNAPSHOT - 1)
            .mapToObj(own -> Value.of(number * SnapshotColumn.IDS_PER_SNAPSHOT + own))
            .toList();
    Map<String, List<List<Value>>> rows =
        Map.of(
            "member",
                IntStream.range(0, 40)
                    .mapToObj(particle ->
                        List.of(
                            Value.of(particle), Value.of(number), cluster.random().pick(haloes)))
                    .toList(),
            "velocity",
                haloes.stream()
                    .map(halo -> List.of(halo, Value.of(cluster.random().between(0, 9))))
                    .toList());
    Map<Relation, List<List<Value>>> brought = new LinkedHashMap<>();
    relations.forEach(each -> brought.put(each, rows.getOrDefault(each.name(), List.of())));
    return cluster.load(begin, brought).thenRun(() -> snapshots.put(number, rows));
  }

  private LoadRequest request(int number, boolean append) {
    var run =
        new SimulationRecord(
            "GADGET-4",
            1,
            List.of(),
            true,
            Map.of(),
            List.of(SnapshotHeader.withoutFiles(number, number)),
            List.of());
    return new LoadRequest(
        nextId(),
        NAME,
        List.of(
            RelationSchema.ofNumbers("member", "particle", "snapshot", "halo"),
            RelationSchema.ofNumbers("velocity", "halo", "vmax")),
        append,
        List.of(),
        cluster.random().chance(0.5),
        Optional.of(new SimulationLoad(run, List.of())),
        Map.of());
  }

  private Origin decidedNow() {
    return Origin.of(Caller.OPERATOR, 0)
        .decidedOn(cluster.ask(service -> service.version(new Versioned.Dataset(NAME))));
  }

  private String nextId() {
    return "change" + ++requests;
  }
}
