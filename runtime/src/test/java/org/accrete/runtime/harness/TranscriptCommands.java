package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;
import org.accrete.runtime.harness.FakeCoordinators.Event;
import org.accrete.runtime.harness.FakeCoordinators.Failed;
import org.accrete.runtime.harness.FakeCoordinators.Rewound;
import org.accrete.runtime.harness.FakeCoordinators.Sealed;
import org.accrete.runtime.harness.FakeCoordinators.SnapshotRefused;
import org.accrete.runtime.harness.FakeCoordinators.SnapshotTaken;
import org.accrete.runtime.harness.FakeCoordinators.Stuck;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageFailure;
import org.accrete.runtime.port.StageProgress.Phase;
import org.accrete.runtime.progress.WaveMessage.Wave;

/** Carries out the commands of one transcript. {@code transcripts/README.md} describes them. */
final class TranscriptCommands {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long LONGEST_RUN_NANOS = 60 * SECOND_NANOS;
  private static final int MOST_ROWS_PRINTED = 12;

  private final Names names;
  private final WireObserver wire;
  private final EngineCluster cluster;
  private final List<long[]> edges = new ArrayList<>();
  private final List<String> output = new ArrayList<>();
  private long edgeTable;
  private long quotaBytes = Long.MAX_VALUE;
  private boolean tracesRows;

  TranscriptCommands(int nodes, int partitions) {
    names = new Names(partitions);
    wire = new WireObserver(names);
    cluster = new EngineCluster(nodes, 1, partitions, wire);
  }

  /** Returns the lines that the command prints. */
  List<String> execute(String command) {
    List<String> words = List.of(command.split(" +", -1));
    List<String> arguments = words.subList(1, words.size());
    String rest = String.join(" ", arguments);
    output.clear();
    switch (words.getFirst()) {
      case "edges" -> arguments.forEach(this::addEdges);
      case "links" -> arguments.stream().skip(2).forEach(link -> addLink(arguments.get(1), link));
      case "grid" ->
          addGrid(Integer.parseInt(arguments.get(0)), Integer.parseInt(arguments.get(1)));
      case "tree" -> addTree(Integer.parseInt(rest));
      case "quota" -> quotaBytes = Long.parseLong(rest);
      case "start" -> start(arguments);
      case "trace" -> tracesRows = true;
      case "hold" -> labels(rest).forEach(cluster.inTransit::hold);
      case "release" -> labels(rest).forEach(cluster.inTransit::release);
      case "drop" -> cluster.inTransit.drop(rest);
      case "deliver" -> cluster.inTransit.deliverOldest(rest);
      case "crash" -> cluster.crash(new NodeId(rest));
      case "epoch" -> cluster.coordinators.newEpoch();
      case "suspend" -> cluster.coordinators.setSuspended(true);
      case "resume" -> cluster.coordinators.setSuspended(false);
      case "snapshot" -> cluster.coordinators.orderSnapshot();
      case "fill-disk" -> cluster.node(new NodeId(rest)).disk.isFull = true;
      case "free-disk" -> cluster.node(new NodeId(rest)).disk.isFull = false;
      case "damage-edges" ->
          cluster.tables.parts(edgeTable).forEach(cluster.node(new NodeId(rest))::damage);
      case "leave-spills" -> cluster.nodes().forEach(node -> node.memory.hasSpillsOfOthers = true);
      case "shorten-memory" -> cluster.nodes().forEach(node -> node.memory.isShort = true);
      case "exhaust-memory" -> cluster.node(new NodeId(rest)).memory.isExhausted = true;
      case "free-memory" -> cluster.node(new NodeId(rest)).memory.isExhausted = false;
      case "paging" -> printPaging();
      case "run" -> run(rest);
      case "recover" -> recover();
      case "finish" -> run(LONGEST_RUN_NANOS, () -> false, true);
      default -> throw new IllegalArgumentException("there is no command `" + command + "`");
    }
    return List.copyOf(output);
  }

  private static List<String> labels(String list) {
    return List.of(list.split(" and ", -1));
  }

  /** Takes {@code a1>b2>c3}, or with a weight other than 1, {@code a1>b2:5}. */
  private void addEdges(String path) {
    String[] steps = path.split(">", -1);
    for (int at = 1; at < steps.length; at++) {
      String[] from = steps[at - 1].split(":", -1);
      String[] to = (steps[at] + ":1").split(":", -1);
      edges.add(new long[] {names.parse(from[0]), names.parse(to[0]), Long.parseLong(to[1])});
    }
  }

  private void addLink(String partition, String link) {
    String[] ends = link.split("-", -1);
    edges.add(new long[] {names.parse(partition + 0), names.parse(ends[0]), names.parse(ends[1])});
  }

  /** Vertices are numbered row by row from 0, with edges to the right and down. */
  private void addGrid(int height, int width) {
    for (long vertex = 0; vertex < (long) height * width; vertex++) {
      if (vertex % width < width - 1) {
        edges.add(new long[] {vertex, vertex + 1, 1});
      }
      if (vertex / width < height - 1) {
        edges.add(new long[] {vertex, vertex + width, 1});
      }
    }
  }

  /** A full binary tree, whose vertices are numbered level by level from 1. */
  private void addTree(int levels) {
    for (long child = 2; child < 1L << levels; child++) {
      edges.add(new long[] {child / 2, child, 1});
    }
  }

  private void start(List<String> arguments) {
    Table edge = cluster.tables.index(3, edges, names);
    edgeTable = edge.id();
    List<long[]> sources =
        arguments.stream().skip(2).map(vertex -> new long[] {names.parse(vertex)}).toList();
    Table source = cluster.tables.index(1, sources, names);
    StagePlan plan =
        switch (arguments.getFirst()) {
          case "reach" -> SamplePlans.reach(source, edge, false);
          case "lookup" -> SamplePlans.reach(source, edge, true);
          case "distance" -> SamplePlans.distance(source, edge);
          case "two-hops" -> SamplePlans.twoHops(source, edge);
          case "two-hops-in-place" -> SamplePlans.twoHopsInPlace(source, edge);
          case "reversed" -> SamplePlans.reversed(edge);
          case "parents" -> SamplePlans.parents(edge);
          default -> throw new IllegalArgumentException("there is no stage " + arguments);
        };
    wire.watch(plan);
    cluster.coordinators.start(plan, quotaBytes);
  }

  private void run(String length) {
    if (length.startsWith("until checkpointed ")) {
      int generation = Names.parseGeneration(length.substring(length.lastIndexOf(' ') + 1));
      run(
          LONGEST_RUN_NANOS,
          () -> wire.lastWave().filter(wave -> wave.checkpointed() >= generation).isPresent(),
          false);
      assertTrue(cluster.coordinators.isRunning(), "the stage ended too soon");
    } else {
      long millis = length.isEmpty() ? 500 : Long.parseLong(length.replace("ms", ""));
      run(millis * 1_000_000, () -> false, true);
    }
  }

  /** Says only whether checkpoints were of use, since the exact generation depends on the pace. */
  private void recover() {
    List<Event> events = cluster.coordinators.events;
    advance(LONGEST_RUN_NANOS, () -> !events.isEmpty());
    if (events.size() == 1 && events.getFirst() instanceof Rewound(Rewind rewind)) {
      events.clear();
      output.add(rewind.point() == Rewind.NOTHING ? "rewind to nothing" : "rewind to a checkpoint");
    }
  }

  private void advance(long forNanos, BooleanSupplier done) {
    long endNanos = cluster.nanos() + forNanos;
    while (cluster.coordinators.isRunning() && cluster.nanos() < endNanos && !done.getAsBoolean()) {
      cluster.tick();
    }
  }

  private void run(long forNanos, BooleanSupplier done, boolean printsWave) {
    advance(forNanos, done);
    List<Event> events = cluster.coordinators.events;
    events.stream()
        .filter(event -> !(event instanceof Sealed))
        .map(this::describe)
        .forEach(output::add);
    if (tracesRows) {
      wire.rows.stream().sorted().forEach(output::add);
    }
    events.stream().filter(Sealed.class::isInstance).map(this::describe).forEach(output::add);
    boolean failed = events.stream().anyMatch(Failed.class::isInstance);
    wire.rows.clear();
    events.clear();
    if (!cluster.coordinators.isRunning()) {
      cluster.requireNoMemoryInUse();
    } else if (printsWave && !failed) {
      output.add(describe(wire.lastWave().orElseThrow()));
    }
  }

  private void printPaging() {
    for (FakeNode node : cluster.nodes()) {
      boolean paged = node.memory.blocksPagedOut > 0 && node.memory.blocksPagedIn > 0;
      output.add(node.id + (paged ? " has paged partitions out and in" : " has not paged"));
    }
  }

  private static String describe(Wave wave) {
    String phase = wave.phase().name().toLowerCase(Locale.ROOT);
    return wave.phase() != Phase.RUNNING
        ? phase
        : "%s in %s; drained %s; checkpointed %s"
            .formatted(
                phase,
                Names.generation(wave.generation()),
                Names.generation(wave.drained()),
                Names.generation(wave.checkpointed()));
  }

  private String describe(Event event) {
    return switch (event) {
      case Rewound(Rewind rewind) ->
          "rewind to "
              + Names.generation(rewind.point())
              + (rewind.behind().isEmpty()
                  ? ""
                  : " for %s; the others cover %s"
                      .formatted(
                          rewind.behind().stream()
                              .map(Names::partition)
                              .collect(Collectors.joining(", ")),
                          Names.generation(rewind.ahead())));
      case Sealed sealed -> "sealed " + describeTable(sealed.stage().firstTable());
      case SnapshotTaken(long table) -> "snapshot " + describeTable(table);
      case SnapshotRefused(String reason) -> "snapshot refused: " + reason;
      case Failed(StageFailure failure) -> "failed, " + failure.kind() + ": " + failure.reason();
      case Stuck() -> "stuck, so a new epoch begins";
    };
  }

  private String describeTable(long table) {
    List<String> rows = new ArrayList<>();
    long sum = 0;
    List<RowBlock> parts = cluster.tables.rows(table);
    for (RowBlock block : parts) {
      int width = block.types().size();
      for (int row = 0; row < block.rows(); row++) {
        rows.add(names.print(block.columns(), width, row));
        sum += block.columns()[width - 1][row];
      }
    }
    return rows.size() > MOST_ROWS_PRINTED
        ? rows.size() + " rows, whose last column adds up to " + sum
        : rows.stream().sorted().collect(Collectors.joining(" "));
  }
}
