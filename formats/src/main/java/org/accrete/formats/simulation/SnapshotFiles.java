package org.accrete.formats.simulation;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.common.SplitRows;

/**
 * One snapshot and its catalogue. This says all that is needed to read them, and is small enough to
 * send to the node that will.
 *
 * @param types the particle types to load; empty for all
 * @param fields the patterns of {@link FieldPattern}
 * @param snapshotsInLoad how many are loaded together, which sets the size of the splits
 */
public record SnapshotFiles(
    int number,
    ChunkedFile particles,
    Optional<ChunkedFile> catalogue,
    List<Integer> types,
    List<String> fields,
    int snapshotsInLoad) {
  /**
   * Joins the snapshots' relations of each name. No particles are read now.
   *
   * @param leftOut says which to leave out, given those of each snapshot
   */
  static List<RowSource> open(
      List<SnapshotFiles> snapshots,
      InputVersions versions,
      Function<List<List<SplitRows>>, Set<RelationSchema>> leftOut) {
    List<List<SplitRows>> relations =
        snapshots.stream().map(snapshot -> versions.call(snapshot::relations)).toList();
    Map<RelationSchema, List<FileSplit>> splits = new LinkedHashMap<>();
    for (SplitRows relation : relations.stream().flatMap(List::stream).toList()) {
      splits.computeIfAbsent(relation.schema(), _ -> new ArrayList<>()).addAll(relation.pieces());
    }
    splits.keySet().removeAll(leftOut.apply(relations));
    return splits.entrySet().stream()
        .map(relation -> versions.guard(new SplitRows(relation.getKey(), relation.getValue())))
        .toList();
  }

  /** The relations of this snapshot alone, for files whose versions have been noted. */
  public List<RowSource> sources(InputVersions versions) {
    return versions.call(this::relations).stream().map(versions::guard).toList();
  }

  /** What a data set of this snapshot alone would record. */
  public SimulationRecord describe(InputVersions versions) {
    return versions.call(() -> {
      ChunkSet snapshot = new ChunkSet(particles, snapshotsInLoad);
      return SnapshotDescription.of(number, snapshot, groupsOf(snapshot), types, fields);
    });
  }

  /** Every file that reading the snapshot opens. */
  public List<Path> paths() {
    return Stream.concat(Stream.of(particles), catalogue.stream())
        .flatMap(file -> file.paths().stream())
        .toList();
  }

  GroupedParticles groupedParticles() {
    ChunkSet snapshot = new ChunkSet(particles, snapshotsInLoad);
    return new GroupedParticles(snapshot, groupsOf(snapshot));
  }

  private Optional<ChunkSet> groupsOf(ChunkSet snapshot) {
    Optional<ChunkSet> groups = catalogue.map(file -> new ChunkSet(file, snapshotsInLoad));
    ChunkHeader header = snapshot.header();
    if (groups.isEmpty() && !header.isSwift()) {
      throw noCatalogue(header);
    }
    ChunkHeader other = groups.orElse(snapshot).header();
    if (!other.isSimultaneousWith(header) || !other.hasBoxOf(header)) {
      throw other.error(
          "it is of another %s than %s"
              .formatted(other.hasBoxOf(header) ? "time" : "box", header.file()),
          "Each snapshot needs the catalogue that was written with it, under the same number.");
    }
    return groups;
  }

  private List<SplitRows> relations() {
    ChunkSet snapshot = new ChunkSet(particles, snapshotsInLoad);
    Optional<ChunkSet> groups = groupsOf(snapshot);
    List<JoinedTable> chosen = chosenTypes(snapshot);
    List<SplitRows> relations = new ArrayList<>();
    List<FileSplit> scale = new ArrayList<>();
    scale.add(blocks -> readScale(snapshot, groups, blocks));
    if (snapshot.header().isSwift()) {
      List<JoinedTable> present = presentTypes(snapshot);
      relations.addAll(new SwiftSnapshot(number, chosen, present, groups).sources());
      requireChosenTypes(
          snapshot, type -> type != SwiftSnapshot.NEUTRINOS && snapshot.header().omits(type));
      groups.ifPresent(chunks -> scale.add(new GroupSizeCheck(chunks, present)));
    } else {
      SubfindSnapshot subfind =
          new SubfindSnapshot(number, chosen, presentTypes(snapshot), groups.orElseThrow());
      relations.addAll(subfind.sources());
      requireChosenTypes(snapshot, subfind::omits);
    }
    if (StarParticles.areKnown(chosen, groups)) {
      relations.add(StarParticles.source(number, chosen));
    }
    relations.add(new SplitRows(SimulationRelations.SCALE, scale));
    relations.add(HeaderRows.source(number, snapshot.header()));
    relations.addAll(
        new FieldRows(number, fields).sources(chosen, groups, snapshot.header().isSwift()));
    return relations;
  }

  private void requireChosenTypes(ChunkSet snapshot, IntPredicate isOmitted) {
    for (int type = 0; type < snapshot.header().particleTypes(); type++) {
      if ((types.isEmpty() || types.contains(type)) && isOmitted.test(type)) {
        JoinedTable omitted = snapshot.particles(type);
        throw omitted.incomplete("it was written without " + omitted.group());
      }
    }
  }

  private static List<JoinedTable> presentTypes(ChunkSet snapshot) {
    return IntStream.range(0, snapshot.header().particleTypes())
        .mapToObj(snapshot::particles)
        .filter(type -> type.rows() > 0)
        .toList();
  }

  private List<JoinedTable> chosenTypes(ChunkSet snapshot) {
    List<JoinedTable> present = presentTypes(snapshot);
    if (present.isEmpty()
        || types.stream().anyMatch(type -> type < 0 || type >= snapshot.header().particleTypes())) {
      throw snapshot
          .header()
          .error(
              "its particles have only the types "
                  + present.stream().map(JoinedTable::index).toList(),
              "Choose from those.");
    }
    return types.isEmpty()
        ? present
        : types.stream().distinct().sorted().map(snapshot::particles).toList();
  }

  /** Every snapshot has this one row, so here all chunks are checked, even those with no haloes. */
  private void readScale(ChunkSet snapshot, Optional<ChunkSet> groups, Consumer<RowBlock> blocks) {
    chosenTypes(snapshot).forEach(JoinedTable::headers);
    groups.ifPresent(chunks -> chunks.table("Group", ChunkHeader.Count.GROUPS).headers());
    BlockBuilder rows = new BlockBuilder(SimulationRelations.SCALE.types(), blocks);
    rows.set(0, number);
    rows.set(1, Double.doubleToLongBits(snapshot.header().scaleFactor()));
    rows.endRow();
    rows.flush();
  }

  private static InputError noCatalogue(ChunkHeader header) {
    return header.error(
        "there is no group catalogue for it, such as groups_NNN/fof_subhalo_tab_NNN.0.hdf5",
        "Give the folder that holds both. If the run wrote none, run its halo finder first.");
  }
}
