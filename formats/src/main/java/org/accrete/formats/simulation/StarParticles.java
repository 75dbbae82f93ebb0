package org.accrete.formats.simulation;

import java.util.List;
import java.util.Optional;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.SplitRows;
import org.accrete.formats.hdf5.Hdf5File;

/** Every star of a snapshot, in a halo or not, so that rules can tell where each was born. */
final class StarParticles {
  /** All three codes keep their stars as this type. */
  static final int TYPE = 4;

  /** IllustrisTNG keeps its wind cells among the stars, with a formation time below zero. */
  private static final String FORMATION_TIME = "GFM_StellarFormationTime";

  private StarParticles() {}

  static SplitRows source(int snapshot, List<JoinedTable> particles) {
    return new SplitRows(
        SimulationRelations.STAR,
        particles.stream()
            .filter(type -> type.index() == TYPE)
            .flatMap(stars ->
                stars
                    .splits(
                        SimulationRelations.STAR,
                        0,
                        (from, to, columns, rows) -> read(snapshot, stars, from, to, columns, rows))
                    .stream())
            .toList());
  }

  /** Whether the files, which may have been stripped, say which are stars and what they weigh. */
  static boolean areKnown(List<JoinedTable> particles, Optional<ChunkSet> catalogue) {
    return particles.stream()
        .filter(type -> type.index() == TYPE && type.rows() > 0)
        .allMatch(stars -> hasMasses(stars) && !mayHideWind(stars, catalogue));
  }

  /** Masses are in a dataset or, if all are equal, in the header. */
  private static boolean hasMasses(JoinedTable stars) {
    return stars.chunks().header().particleMass(TYPE) != 0 || stars.hasAnywhere("Masses");
  }

  /** AREPO has wind cells only with its galaxy formation model, whose options begin with GFM. */
  private static boolean mayHideWind(JoinedTable stars, Optional<ChunkSet> catalogue) {
    ChunkHeader header = stars.chunks().header();
    boolean isArepo =
        header.isArepo() || catalogue.filter(each -> each.header().isArepo()).isPresent();
    if (!isArepo || stars.hasAnywhere(FORMATION_TIME)) {
      return false;
    }
    try (Hdf5File file = Hdf5File.open(header.file())) {
      return file.root()
          .find("Config")
          .map(
              options -> options.attributeNames().stream().anyMatch(name -> name.startsWith("GFM")))
          .orElse(true);
    }
  }

  private static void read(
      int snapshot, JoinedTable stars, long from, long to, OpenColumns columns, BlockBuilder rows) {
    JoinedColumn ids = columns.particleIds(stars);
    long commonMass = Double.doubleToRawLongBits(stars.chunks().header().particleMass(TYPE));
    JoinedColumn masses = stars.hasAnywhere("Masses") ? columns.floats(stars, "Masses") : null;
    JoinedColumn formed =
        stars.hasAnywhere(FORMATION_TIME) ? columns.floats(stars, FORMATION_TIME) : null;
    for (long row = from; row < to; row++) {
      if (formed == null || Double.longBitsToDouble(formed.get(row)) > 0) {
        rows.set(0, ids.get(row));
        rows.set(1, snapshot);
        rows.set(2, masses == null ? commonMass : masses.get(row));
        rows.endRow();
      }
    }
  }
}
