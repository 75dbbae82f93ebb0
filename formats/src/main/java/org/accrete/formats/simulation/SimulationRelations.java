package org.accrete.formats.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SnapshotColumn;

/**
 * The relations that a simulation is loaded as, with the columns that the rule library declares.
 */
final class SimulationRelations {
  static final RelationSchema MEMBER =
      RelationSchema.ofNumbers("member", "particle", "snapshot", "halo");
  static final RelationSchema RANKED =
      RelationSchema.ofNumbers("ranked", "particle", "snapshot", "halo", "rank");
  static final RelationSchema CATALOGUE =
      new RelationSchema(
          "catalogue",
          List.of("halo", "snapshot", "particles", "mass", "host"),
          List.of(Type.NUMBER, Type.NUMBER, Type.NUMBER, Type.FLOAT, Type.NUMBER));
  static final RelationSchema POSITION = measured("position", "halo", "x", "y", "z");
  static final RelationSchema VELOCITY = measured("velocity", "halo", "vmax");
  static final RelationSchema STELLAR = measured("stellar", "halo", "mass");
  static final RelationSchema SCALE = measured("scale", "snapshot", "factor");
  static final RelationSchema STAR =
      new RelationSchema(
          "star",
          List.of("particle", "snapshot", "mass"),
          List.of(Type.NUMBER, Type.NUMBER, Type.FLOAT));

  static final RelationSchema HEADER =
      new RelationSchema(
          "header",
          List.of("snapshot", "name", "value"),
          List.of(Type.NUMBER, Type.SYMBOL, Type.FLOAT));
  static final RelationSchema GROUP =
      RelationSchema.ofNumbers("Group", "host", "snapshot", "number");

  private SimulationRelations() {}

  /** Catalogues number their haloes anew in each snapshot. This is SubLink's SubhaloIDRaw. */
  static long haloId(int snapshot, long number) {
    if (number < 0 || number >= SnapshotColumn.IDS_PER_SNAPSHOT) {
      throw new InputError(
          "snapshot " + snapshot,
          "a halo has the number " + number,
          "Numbers must be from 0 to 10^12 - 1, so that ids differ between snapshots.");
    }
    return snapshot * SnapshotColumn.IDS_PER_SNAPSHOT + number;
  }

  /** A key, and then floats. */
  private static RelationSchema measured(String relation, String... columns) {
    List<Type> types = new ArrayList<>(Collections.nCopies(columns.length, Type.FLOAT));
    types.set(0, Type.NUMBER);
    return new RelationSchema(relation, List.of(columns), List.copyOf(types));
  }
}
