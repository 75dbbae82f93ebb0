package org.accrete.benchmarks.contention;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.GeneratorSpec;

/**
 * The rows that some snapshots of a simulation bring. Later snapshots never change earlier ones.
 */
record RunningSimulation(long rows, int snapshots) {
  private static final int MERGES_ONE_IN = 500;
  private static final Type NUMBER = Type.NUMBER;

  /** Adds one relation's rows for one particle, which may be its halo's last. */
  private interface Rows {
    void add(
        long particle,
        long snapshot,
        long halo,
        long rank,
        boolean isLast,
        LongStream.Builder values);
  }

  /** The named relations, from the first snapshot up to but not including {@code end}. */
  List<RowSource> sources(List<String> relations, int first, int end) {
    return relations.stream().map(name -> source(name, first, end)).toList();
  }

  private RowSource source(String relation, int first, int end) {
    long width = rows / snapshots;
    return switch (relation) {
      case "member" -> members(first, end);
      case "ranked" ->
          new OfMembers(
              this,
              RelationSchema.ofNumbers("ranked", "particle", "snapshot", "halo", "rank"),
              first,
              end - first,
              (particle, snapshot, halo, rank, _, values) ->
                  values.add(particle).add(snapshot).add(halo).add(rank));
      case "catalogue" ->
          new OfMembers(
              this,
              new RelationSchema(
                  "catalogue",
                  List.of("halo", "snapshot", "particles", "mass", "host"),
                  List.of(NUMBER, NUMBER, NUMBER, Type.FLOAT, NUMBER)),
              first,
              end - first,
              (_, snapshot, halo, rank, isLast, values) -> {
                if (isLast) {
                  values.add(halo).add(snapshot).add(rank).add(bits(rank)).add(halo);
                }
              });
      case "scale" ->
          new FormulaRelation(
              new RelationSchema(
                  "scale", List.of("snapshot", "factor"), List.of(NUMBER, Type.FLOAT)),
              end - first,
              List.of(row -> first + row, row -> bits(first + row + 1)));
      case "edge" ->
          FormulaRelation.of(
              "edge from to weight",
              (end - first) * width,
              row -> FormulaRelation.scatter(first * width + row),
              row -> FormulaRelation.scatter(descendant(first * width + row, width)),
              row -> 1 + (FormulaRelation.scatter(~(first * width + row)) & 3));
      case "source" ->
          FormulaRelation.of("source vertex", first == 0 ? width : 0, FormulaRelation::scatter);
      default -> throw new IllegalArgumentException(relation);
    };
  }

  /** Every fourth halo of a snapshot, as facts. */
  List<String> galaxies(int snapshot) {
    List<String> facts = new ArrayList<>();
    source("catalogue", snapshot, snapshot + 1)
        .readAll(block -> {
          for (int row = 0; row < block.rows(); row += 4) {
            facts.add("galaxy(" + block.columns()[0][row] + ")");
          }
        });
    return facts;
  }

  /** A halo keeps its place in the next snapshot, unless it merges into its neighbour. */
  private static long descendant(long halo, long width) {
    boolean merges =
        halo % width > 0 && Math.floorMod(FormulaRelation.scatter(-halo) >> 8, MERGES_ONE_IN) == 0;
    return halo + width - (merges ? 1 : 0);
  }

  private RowSource members(int first, int end) {
    Map<String, String> options =
        Map.of("snapshots", Integer.toString(snapshots), "only", first + "-" + (end - 1));
    return new GeneratorSpec("realistic-universe", 1, rows, options).sources().getFirst();
  }

  private static long bits(long value) {
    return Double.doubleToLongBits((double) value);
  }

  /** Has a split for each snapshot, in which the particles come by halo and then by rank. */
  private record OfMembers(
      RunningSimulation simulation, RelationSchema schema, int first, int splits, Rows rows)
      implements RowSource {
    @Override
    public void read(int split, Consumer<RowBlock> blocks) {
      int snapshot = first + split;
      LongStream.Builder pairs = LongStream.builder();
      simulation
          .members(snapshot, snapshot + 1)
          .readAll(block ->
              IntStream.range(0, block.rows())
                  .forEach(row -> pairs.add(block.columns()[0][row]).add(block.columns()[2][row])));
      long[] members = pairs.build().toArray();
      LongStream.Builder values = LongStream.builder();
      for (int at = 0, rank = 1; at < members.length; at += 2) {
        boolean isLast = at + 2 == members.length || members[at + 3] != members[at + 1];
        rows.add(members[at], snapshot, members[at + 1], rank, isLast, values);
        rank = isLast ? 1 : rank + 1;
      }
      long[] all = values.build().toArray();
      int arity = schema.arity();
      new FormulaRelation(
              schema,
              all.length / arity,
              IntStream.range(0, arity)
                  .<LongUnaryOperator>mapToObj(column -> row -> all[(int) row * arity + column])
                  .toList())
          .readAll(blocks);
    }
  }
}
