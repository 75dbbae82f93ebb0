package org.accrete.formats.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.FieldPattern;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.SplitRows;
import org.accrete.formats.hdf5.Hdf5Column;
import org.accrete.formats.hdf5.Hdf5Field;
import org.accrete.formats.hdf5.Hdf5Object;

/**
 * Turns the chosen fields of one snapshot into relations. A particle's field is keyed by its id and
 * the snapshot, a subhalo's by its id, and a group's by its host, so that all join with the others.
 */
final class FieldRows {
  /** A split of groups walks the catalogue from its start. */
  private static final int MOST_GROUP_SPLITS = 16;

  private static final int MOST_COMPONENTS = 64;

  /**
   * A table of the files.
   *
   * @param keys the names of the relation's first columns. A second one holds the snapshot.
   * @param ids gives the first of them for each row
   */
  private record Keyed(
      String name,
      JoinedTable rows,
      List<String> keys,
      Function<OpenColumns, LongUnaryOperator> ids) {}

  private final int snapshot;
  private final List<FieldPattern> patterns;

  FieldRows(int snapshot, List<String> patterns) {
    this.snapshot = snapshot;
    this.patterns = patterns.stream().map(FieldPattern::parse).toList();
  }

  /** A table that has no rows has no datasets, and so gives no fields. */
  List<SplitRows> sources(
      List<JoinedTable> particles, Optional<ChunkSet> catalogue, boolean isSwift) {
    List<Keyed> tables = new ArrayList<>();
    catalogue.ifPresent(
        chunks -> tables.addAll(isSwift ? swiftGroups(chunks) : subfindTables(chunks)));
    particles.forEach(type ->
        tables.add(
            new Keyed(
                type.group(),
                type,
                List.of("particle", "snapshot"),
                columns -> columns.particleIds(type)::get)));
    tables.removeIf(
        table -> patterns.stream().noneMatch(each -> each.tables().contains(table.name())));
    // AREPO's tracers are no particles of any halo, and have no particle's id for a key.
    tables.removeIf(table -> table.rows().has("TracerID") && !table.rows().has("ParticleIDs"));
    List<SplitRows> sources = new ArrayList<>();
    for (Keyed table : tables) {
      fieldsOf(table).forEach(field -> sources.add(source(table, field)));
      if (table.name().equals(FieldPattern.GROUPS)) {
        sources.add(groups(table));
      }
    }
    return sources;
  }

  private List<Keyed> swiftGroups(ChunkSet catalogue) {
    JoinedTable groups = catalogue.table("Groups", ChunkHeader.Count.GROUPS);
    return List.of(
        new Keyed(
            FieldPattern.GROUPS,
            groups,
            List.of("host"),
            columns -> haloIds(columns.integers(groups, "GroupIDs")::get)));
  }

  private List<Keyed> subfindTables(ChunkSet catalogue) {
    JoinedTable groups = catalogue.table(FieldPattern.GROUPS, ChunkHeader.Count.GROUPS);
    JoinedTable haloes = SubfindSnapshot.haloesOf(catalogue);
    return haloes.equals(groups)
        ? List.of(new Keyed(groups.group(), groups, List.of("host"), _ -> haloIds(row -> row)))
        : List.of(
            new Keyed(
                groups.group(),
                groups,
                List.of("host"),
                columns -> haloIds(hosts(columns.integers(groups, "GroupNsubs"), haloes.rows()))),
            new Keyed(haloes.group(), haloes, List.of("halo"), _ -> haloIds(row -> row)));
  }

  private LongUnaryOperator haloIds(LongUnaryOperator numbers) {
    return row -> SimulationRelations.haloId(snapshot, numbers.applyAsLong(row));
  }

  /**
   * The number of each group's first subhalo. A group with none gets a number that no subhalo has.
   */
  private static LongUnaryOperator hosts(JoinedColumn counts, long subhaloes) {
    return new LongUnaryOperator() {
      private long group;
      private long first;

      @Override
      public long applyAsLong(long row) {
        for (; group < row; group++) {
          first += counts.get(group);
        }
        return counts.get(row) > 0 ? first : subhaloes + row;
      }
    };
  }

  /** A field that the last chunk has and the first lacks is not absent: reading it will fail. */
  private Collection<Hdf5Field> fieldsOf(Keyed table) {
    Map<String, Hdf5Field> fields = new LinkedHashMap<>();
    JoinedTable rows = table.rows();
    Stream.of(
            rows.inFirstChunk("", group -> chosenIn(group, table)),
            rows.inLastChunk(group -> chosenIn(group, table)))
        .flatMap(found -> found.orElse(List.of()).stream())
        .forEach(field -> fields.putIfAbsent(field.name(), field));
    return fields.values();
  }

  private List<Hdf5Field> chosenIn(Hdf5Object group, Keyed table) {
    return group.names().stream()
        .filter(name ->
            patterns.stream()
                .anyMatch(each -> each.chooses(FieldPattern.relation(table.name(), name))))
        .flatMap(name ->
            group.find(name).stream().flatMap(dataset -> Hdf5Field.of(name, dataset).stream()))
        .filter(field ->
            field.type() != Type.SYMBOL
                && field.components() <= MOST_COMPONENTS
                && !field.name().contains("/"))
        .toList();
  }

  private SplitRows groups(Keyed table) {
    return split(
        table,
        SimulationRelations.GROUP,
        (from, to, columns, rows) -> {
          LongUnaryOperator ids = table.ids().apply(columns);
          for (long row = from; row < to; row++) {
            rows.set(0, ids.applyAsLong(row));
            rows.set(1, snapshot);
            rows.set(2, row);
            rows.endRow();
          }
        });
  }

  private SplitRows source(Keyed table, Hdf5Field field) {
    DeclaredColumn declared =
        field.type() == Type.FLOAT ? OpenColumns.FLOATS_OR_NAN : OpenColumns.IDS;
    List<Integer> components =
        field.components() == 0
            ? List.of(Hdf5Column.WHOLE)
            : IntStream.range(0, (int) field.components()).boxed().toList();
    List<String> names = new ArrayList<>(table.keys());
    names.addAll(
        components.size() == 3 && !field.name().endsWith("Type")
            ? List.of("x", "y", "z")
            : components.stream()
                .map(each -> each == Hdf5Column.WHOLE ? "value" : "value" + each)
                .toList());
    List<Type> types = new ArrayList<>(Collections.nCopies(table.keys().size(), Type.NUMBER));
    types.addAll(Collections.nCopies(components.size(), declared.type()));
    return split(
        table,
        new RelationSchema(
            FieldPattern.relation(table.name(), field.name()),
            List.copyOf(names),
            List.copyOf(types)),
        new FieldReader(snapshot, table, field.name(), components, declared));
  }

  private static SplitRows split(
      Keyed table, RelationSchema schema, JoinedTable.RangeReader reader) {
    long fewestRows =
        table.name().equals(FieldPattern.GROUPS) ? table.rows().rows() / MOST_GROUP_SPLITS : 0;
    return new SplitRows(schema, table.rows().splits(schema, fewestRows, reader));
  }

  /** Leaves out each row that has a NaN. */
  private record FieldReader(
      int snapshot, Keyed table, String dataset, List<Integer> components, DeclaredColumn declared)
      implements JoinedTable.RangeReader {
    @Override
    public void read(long from, long to, OpenColumns columns, BlockBuilder rows) {
      LongUnaryOperator ids = table.ids().apply(columns);
      List<JoinedColumn> values =
          components.stream()
              .map(each -> columns.open(table.rows(), dataset, each, declared))
              .toList();
      int keys = table.keys().size();
      for (long row = from; row < to; row++) {
        rows.set(0, ids.applyAsLong(row));
        if (keys > 1) {
          rows.set(1, snapshot);
        }
        if (HaloMeasurements.put(values, declared.type(), row, rows, keys)) {
          rows.endRow();
        }
      }
    }

    @Override
    public long extraHeapBytes() {
      return table
          .rows()
          .inFirstChunk(
              dataset,
              stored ->
                  Hdf5Column.heapBytes(
                      components.stream()
                          .map(each -> Hdf5Column.of(stored, each, declared))
                          .toList()))
          .orElse(0L);
    }
  }
}
