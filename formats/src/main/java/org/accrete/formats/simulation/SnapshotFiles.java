package org.accrete.formats.simulation;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
 * @param particles absent if only the catalogue is read
 * @param types the particle types to load; empty for all
 * @param fields the patterns of {@link FieldPattern}
 * @param held present if the snapshot is loaded, so that only fields are read, and none of these
 * @param snapshotsInLoad how many are loaded together, which sets the size of the splits
 */
public record SnapshotFiles(
    int number,
    Optional<ChunkedFile> particles,
    Optional<ChunkedFile> catalogue,
    List<Integer> types,
    List<String> fields,
    Optional<List<String>> held,
    int snapshotsInLoad) {
  /** Joins some snapshots' relations of each name. No particles are read now. */
  static List<RowSource> join(
      List<List<SplitRows>> relations, InputVersions versions, Set<RelationSchema> leftOut) {
    Map<RelationSchema, List<FileSplit>> splits = new LinkedHashMap<>();
    for (SplitRows relation : relations.stream().flatMap(List::stream).toList()) {
      splits.computeIfAbsent(relation.schema(), _ -> new ArrayList<>()).addAll(relation.pieces());
    }
    splits.keySet().removeAll(leftOut);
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
      ChunkSet first = firstFiles();
      return SnapshotDescription.of(
          number, first.header(), particles.map(_ -> first), groupsOf(first), types, fields);
    });
  }

  /** Every file that reading the snapshot opens. */
  public List<Path> paths() {
    return Stream.concat(particles.stream(), catalogue.stream())
        .flatMap(file -> file.paths().stream())
        .toList();
  }

  /** The same particles alone, if there are any. */
  Optional<SnapshotFiles> withoutCatalogue() {
    return particles.map(_ ->
        new SnapshotFiles(
            number, particles, Optional.empty(), types, fields, held, snapshotsInLoad));
  }

  GroupedParticles groupedParticles() {
    ChunkSet snapshot = new ChunkSet(particles.orElseThrow(), snapshotsInLoad);
    return new GroupedParticles(snapshot, groupsOf(snapshot));
  }

  /** The files whose header speaks for the snapshot. */
  private ChunkSet firstFiles() {
    return new ChunkSet(particles.or(() -> catalogue).orElseThrow(), snapshotsInLoad);
  }

  private Optional<ChunkSet> groupsOf(ChunkSet snapshot) {
    Optional<ChunkSet> groups = catalogue.map(file -> new ChunkSet(file, snapshotsInLoad));
    ChunkHeader header = snapshot.header();
    if (groups.isEmpty() && !header.isSwift() && held.isEmpty()) {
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

  List<SplitRows> relations() {
    ChunkSet first = firstFiles();
    Optional<ChunkSet> groups = groupsOf(first);
    List<JoinedTable> chosen = particles.isPresent() ? chosenTypes(first) : List.of();
    List<SplitRows> relations = new ArrayList<>();
    if (held.isEmpty()) {
      List<FileSplit> scale = new ArrayList<>();
      scale.add(blocks -> readScale(first.header(), chosen, groups, blocks));
      relations.addAll(
          particles.isPresent()
              ? withParticles(first, chosen, groups, scale)
              : catalogueAlone(groups.orElseThrow()));
      relations.add(new SplitRows(SimulationRelations.SCALE, scale));
      relations.add(HeaderRows.source(number, first.header()));
    }
    new FieldRows(number, fields)
        .sources(chosen, groups, first.header().isSwift()).stream()
            .filter(field -> !held.orElse(List.of()).contains(field.schema().relation()))
            .forEach(relations::add);
    return relations;
  }

  private List<SplitRows> catalogueAlone(ChunkSet groups) {
    if (!types.isEmpty()) {
      throw groups
          .header()
          .error(
              "it is loaded without particles, so there are no types to choose from",
              "Leave out --types.");
    }
    return groups.header().isSwift()
        ? new SwiftSnapshot(number, List.of(), List.of(), Optional.of(groups)).sources()
        : new SubfindSnapshot(number, List.of(), List.of(), groups).sources();
  }

  /** Adds to {@code checks} those that give no rows. */
  private List<SplitRows> withParticles(
      ChunkSet snapshot,
      List<JoinedTable> chosen,
      Optional<ChunkSet> groups,
      List<FileSplit> checks) {
    List<SplitRows> relations = new ArrayList<>();
    if (snapshot.header().isSwift()) {
      List<JoinedTable> present = presentTypes(snapshot);
      relations.addAll(new SwiftSnapshot(number, chosen, present, groups).sources());
      requireChosenTypes(
          snapshot, type -> type != SwiftSnapshot.NEUTRINOS && snapshot.header().omits(type));
      groups.ifPresent(chunks -> checks.add(new GroupSizeCheck(chunks, present)));
    } else {
      SubfindSnapshot subfind =
          new SubfindSnapshot(number, chosen, presentTypes(snapshot), groups.orElseThrow());
      relations.addAll(subfind.sources());
      requireChosenTypes(snapshot, subfind::omits);
    }
    if (StarParticles.areKnown(chosen, groups)) {
      relations.add(StarParticles.source(number, chosen));
    }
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
  private void readScale(
      ChunkHeader header,
      List<JoinedTable> chosen,
      Optional<ChunkSet> groups,
      Consumer<RowBlock> blocks) {
    chosen.forEach(JoinedTable::headers);
    groups.ifPresent(chunks -> chunks.table("Group", ChunkHeader.Count.GROUPS).headers());
    BlockBuilder rows = new BlockBuilder(SimulationRelations.SCALE.types(), blocks);
    rows.set(0, number);
    rows.set(1, Double.doubleToLongBits(header.scaleFactor()));
    rows.endRow();
    rows.flush();
  }

  private static InputError noCatalogue(ChunkHeader header) {
    return header.error(
        "there is no group catalogue for it, such as groups_NNN/fof_subhalo_tab_NNN.0.hdf5",
        "Give the folder that holds both. If the run wrote none, run its halo finder first.");
  }
}
