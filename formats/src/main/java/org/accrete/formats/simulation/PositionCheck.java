package org.accrete.formats.simulation;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Checks that a snapshot is in group order by where its particles are. In that order nearly every
 * particle is nearer to its own group than to any other, and in any other order few are. Groups are
 * judged a few at a time, so that disorder is noticed wherever it begins.
 */
final class PositionCheck {
  private static final String CENTRES = "GroupPos";
  private static final String COORDINATES = "Coordinates";
  private static final int GROUPS_COMPARED = 16;
  private static final int PARTICLES_PER_GROUP = 8;

  private record Point(double x, double y, double z) {
    static Point of(List<JoinedColumn> axes, long row) {
      double[] at =
          axes.stream().mapToDouble(axis -> Double.longBitsToDouble(axis.get(row))).toArray();
      return new Point(at[0], at[1], at[2]);
    }

    /** The shortest way, in a periodic box. */
    double distance(Point other, double side) {
      double dx = Math.IEEEremainder(x - other.x, side);
      double dy = Math.IEEEremainder(y - other.y, side);
      double dz = Math.IEEEremainder(z - other.z, side);
      return Math.sqrt(dx * dx + dy * dy + dz * dz);
    }
  }

  private PositionCheck() {}

  /**
   * Checks the groups from one row up to another, and returns whether there was anything to check.
   * A zoom's commonest type may be in no group.
   */
  static boolean run(JoinedTable groups, List<JoinedTable> particles, long from, long to) {
    return groups.has(CENTRES)
        && particles.stream()
            .filter(type -> type.has(COORDINATES))
            .sorted(Comparator.comparingLong(JoinedTable::rows).reversed())
            .anyMatch(type -> check(groups, type, from, to));
  }

  private static boolean check(JoinedTable groups, JoinedTable type, long from, long to) {
    boolean anyAtHome = false;
    try (OpenColumns columns = new OpenColumns()) {
      List<JoinedColumn> centreAxes = axes(columns, groups, CENTRES);
      List<JoinedColumn> axes = axes(columns, type, COORDINATES);
      HaloCursor group = new HaloCursor(groups, groups, type, columns);
      while (group.number() + 1 < from) {
        group.advance();
      }
      for (long first = from; first < to; first = group.number() + 1) {
        long end = to - first < 2 * GROUPS_COMPARED ? to : first + GROUPS_COMPARED;
        List<Point> centres =
            LongStream.range(first, end).mapToObj(row -> Point.of(centreAxes, row)).toList();
        anyAtHome |= checkNext(centres, group, axes, groups, type);
      }
    }
    return anyAtHome;
  }

  private static boolean checkNext(
      List<Point> centres,
      HaloCursor group,
      List<JoinedColumn> axes,
      JoinedTable groups,
      JoinedTable type) {
    double side = type.chunks().header().boxSize();
    int atHome = 0;
    int astray = 0;
    for (Point centre : centres) {
      group.advance();
      long step = Math.max(1, Math.ceilDiv(group.end() - group.start(), PARTICLES_PER_GROUP));
      for (long row = group.start(); row < group.end(); row += step) {
        Point particle = Point.of(axes, row);
        double own = particle.distance(centre, side);
        // The first test is for a catalogue of very few groups.
        if (own > side / 4
            || centres.stream().anyMatch(other -> particle.distance(other, side) < own)) {
          astray++;
        } else {
          atHome++;
        }
      }
    }
    if (atHome < astray) {
      throw type.chunks()
          .header()
          .error(
              "its particles do not lie at their groups in " + groups.chunks().header().file(),
              GroupOrderCheck.REMEDY);
    }
    return atHome > 0;
  }

  private static List<JoinedColumn> axes(OpenColumns columns, JoinedTable table, String dataset) {
    return IntStream.range(0, 3)
        .mapToObj(axis -> columns.measurements(table, dataset, axis))
        .toList();
  }
}
