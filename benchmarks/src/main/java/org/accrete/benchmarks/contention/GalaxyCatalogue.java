package org.accrete.benchmarks.contention;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/**
 * All that the library's questions about a galaxy read, for trees of 820 haloes with scattered ids.
 * A tree is 100 snapshots deep. Its 15 side branches end after 6, 12, ... 90 snapshots, each in the
 * next. Every second galaxy has been a satellite of the one before for the last 30 snapshots.
 */
record GalaxyCatalogue(long trees) {
  static final int HALOES = 820;
  private static final int SNAPSHOTS = 100;
  private static final int BRANCHES = 16;
  private static final int BRANCH_STEP = 6;
  private static final int INFALL = 70;
  private static final int STARS = 64;

  /** For each halo of a tree, its branch. The main one is first. */
  private static final int[] BRANCH_OF =
      IntStream.range(0, BRANCHES)
          .flatMap(branch -> IntStream.range(0, length(branch)).map(_ -> branch))
          .toArray();

  long galaxy(long tree) {
    return id(halo(tree, 0, SNAPSHOTS - 1));
  }

  RowSource[] relations() {
    long haloes = trees * HALOES;
    return new RowSource[] {
      relation(
          "halo id descendant snapshot mass host",
          haloes,
          3,
          GalaxyCatalogue::id,
          GalaxyCatalogue::descendant,
          GalaxyCatalogue::snapshot,
          halo -> mass(halo, 1),
          GalaxyCatalogue::host),
      // One halo in seven has no stars. Seven divides no tree, so every snapshot has some.
      relation(
          "stellar halo mass",
          haloes * 6 / 7,
          1,
          row -> id(row * 7 / 6),
          row -> mass(row * 7 / 6, 0.01)),
      relation("velocity halo vmax", haloes, 1, GalaxyCatalogue::id, halo -> mass(halo, 0.1)),
      relation(
          "scale snapshot factor",
          SNAPSHOTS,
          1,
          row -> row,
          row -> Double.doubleToLongBits((row + 1.0) / SNAPSHOTS)),
      relation(
          "star particle snapshot mass",
          trees * STARS,
          2,
          GalaxyCatalogue::id,
          star -> snapshot(birthplace(star)),
          star -> mass(star, 1e-6)),
      FormulaRelation.of(
          "member particle snapshot halo",
          2 * trees * STARS,
          row -> id(row / 2),
          row -> snapshot(holder(row)),
          row -> id(holder(row)))
    };
  }

  private static FormulaRelation relation(
      String declaration, long rows, int floatColumn, LongUnaryOperator... columns) {
    RelationSchema numbers = FormulaRelation.of(declaration, rows, columns).schema();
    List<Type> types = new ArrayList<>(numbers.types());
    types.set(floatColumn, Type.FLOAT);
    return new FormulaRelation(
        new RelationSchema(numbers.relation(), numbers.columns(), types), rows, List.of(columns));
  }

  private static long id(long number) {
    return FormulaRelation.scatter(number);
  }

  private static long descendant(long halo) {
    int branch = branch(halo);
    int next = (int) snapshot(halo) + 1;
    if (next < length(branch)) {
      return id(halo + 1);
    }
    return branch == 0 ? -1 : id(halo(halo / HALOES, (branch + 1) % BRANCHES, next));
  }

  private static long host(long halo) {
    boolean isSatellite = halo / HALOES % 2 == 1 && branch(halo) == 0 && snapshot(halo) >= INFALL;
    return id(isSatellite ? halo - HALOES : halo);
  }

  /** It grows with time, give or take a half. */
  private static long mass(long halo, double unit) {
    return Double.doubleToLongBits((snapshot(halo) + 1) * (128 + (id(~halo) & 255)) * unit);
  }

  private static long birthplace(long star) {
    return star / STARS * HALOES + Math.floorMod(id(~star), HALOES);
  }

  /** A star has a row of {@code member} for its birth, and one for the last snapshot. */
  private static long holder(long row) {
    return row % 2 == 0 ? birthplace(row / 2) : halo(row / 2 / STARS, 0, SNAPSHOTS - 1);
  }

  private static long snapshot(long halo) {
    return halo - halo(halo / HALOES, branch(halo), 0);
  }

  private static int branch(long halo) {
    return BRANCH_OF[(int) (halo % HALOES)];
  }

  private static long halo(long tree, int branch, int snapshot) {
    int before = branch == 0 ? 0 : SNAPSHOTS + BRANCH_STEP * branch * (branch - 1) / 2;
    return tree * HALOES + before + snapshot;
  }

  private static int length(int branch) {
    return branch == 0 ? SNAPSHOTS : BRANCH_STEP * branch;
  }
}
