package org.accrete.runtime.harness;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;

/** Every part that has been written, all of which every node can read. */
final class FakeTables {
  private final Map<Part, byte[]> files = new HashMap<>();
  private final Map<Long, List<Part>> partsByTable = new HashMap<>();
  private final Map<Integer, Integer> builds = new HashMap<>();
  private long nextTable = 1;

  /** Their backups were to merge them themselves. */
  int partsOfferedAsRuns;

  /** Gives the first of so many new tables' ids. */
  long reserve(int count) {
    nextTable += count;
    return nextTable - count;
  }

  int buildsOf(int partition) {
    return builds.getOrDefault(partition, 0);
  }

  void noteBuilt(Part part) {
    builds.merge(part.partition(), 1, Integer::sum);
  }

  void write(Part part, MemorySegment bytes) {
    files.put(part, bytes.toArray(ValueLayout.JAVA_BYTE));
  }

  /** A copy of the part's file. */
  MemorySegment read(Part part) {
    byte[] file = Objects.requireNonNull(files.get(part));
    return Arena.ofAuto().allocate(file.length, Long.BYTES).copyFrom(MemorySegment.ofArray(file));
  }

  void commit(long table, List<Part> parts) {
    partsByTable.put(table, parts);
  }

  List<Part> parts(long table) {
    return Objects.requireNonNull(partsByTable.get(table));
  }

  /** The table's rows, a block for each part. */
  List<RowBlock> rows(long table) {
    return parts(table).stream()
        .map(part -> TableFile.open(part, read(part), new SymbolDictionary()))
        .map(file -> file.read(0, file.rows()))
        .toList();
  }

  /** Makes an index of rows of numbers, by their first column. */
  Table index(int width, List<long[]> rows, Names names) {
    long table = reserve(1);
    List<Type> types = Collections.nCopies(width, Type.NUMBER);
    List<Integer> key = List.of(0);
    Memory memory = new NativeMemory();
    Map<Integer, Rows> byPartition = new TreeMap<>();
    for (long[] row : rows) {
      byPartition
          .computeIfAbsent(names.partitionOf(row[0]), _ -> new Rows(memory, width))
          .append(
              Arrays.stream(row).mapToObj(value -> new long[] {value}).toArray(long[][]::new), 1);
    }
    List<Part> parts = new ArrayList<>();
    byPartition.forEach((partition, own) -> {
      RunContext context = new RunContext(memory, new SymbolDictionary());
      try (TableImage image =
          TableImage.sorted(RowCursor.of(own), new RunSchema(types, key), RowMerge.ALL, context)) {
        parts.add(image.part(table, partition, 0));
        write(parts.getLast(), image.bytes());
      }
    });
    commit(table, parts);
    return new Table(table, types, new Route.Hashed(key), key, Statistics.counted(rows.size()));
  }
}
