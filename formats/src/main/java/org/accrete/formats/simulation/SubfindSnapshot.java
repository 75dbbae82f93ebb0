package org.accrete.formats.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.common.SplitRows;
import org.accrete.formats.hdf5.Hdf5Column;

/**
 * A snapshot of GADGET-4 or AREPO. Its particles are sorted by halo, and the catalogue's lengths
 * say where each halo begins. Within a subhalo, each type's particles are in order of binding
 * energy.
 */
final class SubfindSnapshot {
  /** A split walks the catalogue from its start, so it is given enough rows to outweigh that. */
  private static final int PARTICLES_PER_HALO_WALKED = 4;

  private static final int MOST_CATALOGUE_SPLITS = 16;
  private static final String GROUP_LENGTHS = "GroupLenType";

  /** The largest groups come first, and they are the first to form stars. */
  private static final int GROUPS_SEARCHED_FOR_A_TYPE = 1 << 16;

  private static final int GAS = 0;
  private static final int DARK_MATTER = 1;

  private final int snapshot;
  private final List<JoinedTable> particles;
  private final List<JoinedTable> present;
  private final JoinedTable groups;
  private final JoinedTable haloes;

  /**
   * {@code particles} are the types to load, and {@code present} all. Both are empty for a
   * catalogue alone.
   */
  SubfindSnapshot(
      int snapshot, List<JoinedTable> particles, List<JoinedTable> present, ChunkSet catalogue) {
    this.present = present;
    this.snapshot = snapshot;
    this.particles = particles;
    groups = catalogue.table("Group", ChunkHeader.Count.GROUPS);
    haloes = haloesOf(catalogue);
  }

  /** An early SUBFIND catalogue may have groups and no subhaloes, so the counts cannot decide. */
  static JoinedTable haloesOf(ChunkSet catalogue) {
    boolean hasSubhaloes =
        catalogue.header().has(ChunkHeader.Count.SUBHALOES)
            && !String.valueOf(catalogue.header().file().getFileName()).startsWith("fof_tab");
    return hasSubhaloes
        ? catalogue.table("Subhalo", ChunkHeader.Count.SUBHALOES)
        : catalogue.table("Group", ChunkHeader.Count.GROUPS);
  }

  List<SplitRows> sources() {
    String kind = haloes.group();
    HaloMeasurements measurements = new HaloMeasurements(snapshot, haloes, _ -> row -> row);
    List<SplitRows> sources = new ArrayList<>();
    if (!particles.isEmpty()) {
      sources.add(members(SimulationRelations.MEMBER));
    }
    if (!particles.isEmpty() && !haloes.equals(groups)) {
      sources.add(members(SimulationRelations.RANKED));
    }
    sources.add(
        new SplitRows(
            SimulationRelations.CATALOGUE,
            haloes.splits(
                SimulationRelations.CATALOGUE,
                haloes.rows() / MOST_CATALOGUE_SPLITS,
                this::readCatalogue)));
    sources.add(measurements.source(SimulationRelations.POSITION, kind + "Pos", 0, 1, 2));
    sources.add(measurements.source(SimulationRelations.VELOCITY, kind + "Vmax", Hdf5Column.WHOLE));
    // An empty relation says that the run has no stars, so unknown masses must give none at all.
    String masses = kind + "MassType";
    if (haloes.rows() == 0 || haloes.hasAnywhere(masses) || !hasStars()) {
      sources.add(
          measurements.sourceIf(
              this::hasStars, SimulationRelations.STELLAR, masses, StarParticles.TYPE));
    }
    return sources;
  }

  /** Whether the run has them, although it may have yet to form the first. */
  private boolean hasStars() {
    return holds(StarParticles.TYPE) || omits(StarParticles.TYPE) || formsStars();
  }

  /** A run with fewer types has no place for their masses. */
  private boolean formsStars() {
    return haloes.components(haloes.group() + "MassType") > StarParticles.TYPE
        && (present.isEmpty()
            ? haloes.has(haloes.group() + "SFR")
            : present.stream()
                .filter(each -> each.index() == GAS)
                .anyMatch(
                    gas -> gas.inFirstChunk("StarFormationRate", found -> found).isPresent()));
  }

  private boolean holds(int type) {
    return present.stream().anyMatch(each -> each.index() == type);
  }

  /** A snapshot may be written without a type of particle that its catalogue counts. */
  boolean omits(int type) {
    if (holds(type) || groups.components(GROUP_LENGTHS) <= type) {
      return false;
    }
    try (OpenColumns columns = new OpenColumns()) {
      JoinedColumn counts = columns.integers(groups, GROUP_LENGTHS, type);
      return LongStream.range(0, Math.min(groups.rows(), GROUPS_SEARCHED_FOR_A_TYPE))
          .anyMatch(group -> counts.get(group) > 0);
    }
  }

  private SplitRows members(RelationSchema schema) {
    boolean ranked = schema.equals(SimulationRelations.RANKED);
    List<FileSplit> splits = new ArrayList<>();
    for (JoinedTable type : haloes.rows() == 0 ? List.<JoinedTable>of() : particles) {
      splits.addAll(
          type.splits(
              schema,
              PARTICLES_PER_HALO_WALKED * haloes.rows(),
              (from, to, columns, rows) -> readMembers(type, ranked, from, to, columns, rows)));
    }
    return new SplitRows(schema, splits);
  }

  private void readMembers(
      JoinedTable type,
      boolean ranked,
      long from,
      long to,
      OpenColumns columns,
      BlockBuilder rows) {
    HaloCursor halo = new HaloCursor(groups, haloes, type, columns);
    JoinedColumn ids = columns.particleIds(type);
    int blank = 0;
    while (halo.advance() && halo.start() <= to) {
      long id = SimulationRelations.haloId(snapshot, halo.number());
      for (long row = Math.max(from, halo.start()); row < Math.min(to, halo.end()); row++) {
        long particle = ids.get(row);
        if (particle == 0 && ++blank > 1) {
          throw type.unwritten();
        }
        rows.set(0, particle);
        rows.set(1, snapshot);
        rows.set(2, id);
        if (ranked) {
          rows.set(3, row - halo.start() + 1);
        }
        rows.endRow();
      }
    }
  }

  private void readCatalogue(long from, long to, OpenColumns columns, BlockBuilder rows) {
    if (!particles.isEmpty()) {
      GroupOrderCheck.run(groups, haloes, present, from, to);
    }
    HaloCursor halo =
        particles.isEmpty()
            ? new HaloCursor(groups, haloes, DARK_MATTER, Long.MAX_VALUE, columns)
            : new HaloCursor(groups, haloes, particles.getFirst(), columns);
    JoinedColumn lengths = columns.integers(haloes, haloes.group() + "Len");
    JoinedColumn masses = columns.floats(haloes, haloes.group() + "Mass");
    boolean hasMasses = masses.get(0) != 0;
    while (halo.advance() && halo.number() < to) {
      if (halo.number() >= from) {

        if (hasMasses && masses.get(halo.number()) == 0 && lengths.get(halo.number()) > 0) {
          throw haloes
              .chunks()
              .header()
              .error(
                  "%s %d has not been written: it has particles, but its mass is 0"
                      .formatted(haloes.group(), halo.number()),
                  JoinedTable.UNFINISHED_REMEDY);
        }
        rows.set(0, SimulationRelations.haloId(snapshot, halo.number()));
        rows.set(1, snapshot);
        rows.set(2, lengths.get(halo.number()));
        rows.set(3, masses.get(halo.number()));
        rows.set(4, SimulationRelations.haloId(snapshot, halo.host()));
        rows.endRow();
      }
    }
  }
}
