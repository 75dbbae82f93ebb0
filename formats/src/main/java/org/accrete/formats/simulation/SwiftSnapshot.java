package org.accrete.formats.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.common.SplitRows;
import org.accrete.formats.hdf5.Hdf5File;

/**
 * A snapshot of SWIFT. Each particle carries the number of its friends-of-friends group. There are
 * no subhaloes and no binding order, and the catalogue is optional. With no particles, only the
 * catalogue is read.
 */
record SwiftSnapshot(
    int snapshot,
    List<JoinedTable> particles,
    List<JoinedTable> present,
    Optional<ChunkSet> catalogue) {
  private static final Set<Integer> GAS_AND_STARS = Set.of(0, StarParticles.TYPE);
  static final String GROUP_IDS = "FOFGroupIDs";

  /** These are never in a group. */
  static final int NEUTRINOS = 6;

  private static final long USUAL_NO_GROUP = Integer.MAX_VALUE;

  List<SplitRows> sources() {
    List<SplitRows> sources = new ArrayList<>();
    sources.add(new SplitRows(SimulationRelations.VELOCITY, List.of()));
    if (!present.isEmpty()) {
      sources.addFirst(members());
      // An empty relation says that the run has no stars. Where it may, their masses are unknown.
      if (present.stream().map(JoinedTable::index).noneMatch(GAS_AND_STARS::contains)) {
        sources.add(new SplitRows(SimulationRelations.STELLAR, List.of()));
      }
    }
    catalogue
        .map(chunks -> chunks.table("Groups", ChunkHeader.Count.GROUPS))
        .map(this::catalogueSources)
        .ifPresent(sources::addAll);
    return sources;
  }

  private SplitRows members() {
    requireOwnGroups(present.getFirst().chunks().header());
    List<FileSplit> members = new ArrayList<>();
    for (JoinedTable type : particles) {
      members.addAll(
          type.splits(
              SimulationRelations.MEMBER,
              0,
              (from, to, columns, rows) -> readMembers(type, from, to, columns, rows)));
    }
    return new SplitRows(SimulationRelations.MEMBER, members);
  }

  private List<SplitRows> catalogueSources(JoinedTable groups) {
    return List.of(
        new SplitRows(
            SimulationRelations.CATALOGUE,
            groups.splits(
                SimulationRelations.CATALOGUE,
                0,
                (from, to, columns, rows) -> readCatalogue(groups, from, to, columns, rows))),
        new HaloMeasurements(snapshot, groups, columns -> columns.integers(groups, "GroupIDs")::get)
            .source(SimulationRelations.POSITION, "Centres", 0, 1, 2));
  }

  private void readMembers(
      JoinedTable type, long from, long to, OpenColumns columns, BlockBuilder rows) {
    if (!type.hasAnywhere(GROUP_IDS)) {
      if (type.index() == NEUTRINOS && particles.size() > 1) {
        return;
      }
      throw type.incomplete("it has no " + type.group() + "/" + GROUP_IDS);
    }
    long noGroup = noGroup(type.chunks().header());
    JoinedColumn groups = columns.integers(type, GROUP_IDS);
    JoinedColumn ids = columns.particleIds(type);
    int blank = 0;
    for (long row = from; row < to; row++) {
      long group = groups.get(row);
      // SWIFT's ranks fill a file in turn, and it is closed between them. No two ids are equal.
      if (group == 0 && ids.get(row) == 0 && ++blank > 1) {
        throw type.unwritten();
      }
      if (group != noGroup) {
        rows.set(0, ids.get(row));
        rows.set(1, snapshot);
        rows.set(2, SimulationRelations.haloId(snapshot, group));
        rows.endRow();
      }
    }
  }

  private void readCatalogue(
      JoinedTable groups, long from, long to, OpenColumns columns, BlockBuilder rows) {
    JoinedColumn numbers = columns.integers(groups, "GroupIDs");
    JoinedColumn sizes = columns.integers(groups, "Sizes");
    JoinedColumn masses = columns.floats(groups, "Masses");
    for (long row = from; row < to; row++) {
      long id = SimulationRelations.haloId(snapshot, numbers.get(row));
      rows.set(0, id);
      rows.set(1, snapshot);
      rows.set(2, sizes.get(row));
      rows.set(3, masses.get(row));
      rows.set(4, id);
      rows.endRow();
    }
  }

  /** The number of a particle in no group, which is a parameter of the run. */
  static long noGroup(ChunkHeader header) {
    return parameter(header, "FOF:group_id_default").map(Long::parseLong).orElse(USUAL_NO_GROUP);
  }

  /** Fails unless the snapshot has every particle, with the group that it was in at that time. */
  private static void requireOwnGroups(ChunkHeader header) {
    if (header.isSubsample()) {
      throw header.error(
          "it is a subsample, so its haloes lack most of their particles",
          "Load only the whole snapshots, with --snapshots.");
    }
    if (parameter(header, "Snapshots:invoke_fof").filter("0"::equals).isPresent()) {
      throw header.error(
          "Snapshots:invoke_fof is 0, so its " + GROUP_IDS + " were not made for this snapshot",
          "They date from the last seeding of black holes. Run SWIFT with Snapshots:invoke_fof:"
              + " 1.");
    }
  }

  private static Optional<String> parameter(ChunkHeader header, String name) {
    try (Hdf5File file = Hdf5File.open(header.file())) {
      return file.root()
          .find("Parameters")
          .flatMap(parameters -> parameters.attribute(name))
          .flatMap(values -> values.stream().findFirst())
          .map(value -> ChunkHeader.text(value).strip());
    }
  }
}
