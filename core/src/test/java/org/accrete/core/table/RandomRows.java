package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.NativeMemory;

/**
 * Rows of awkward shapes, in sizes so small that they fill many blocks, and what they should give.
 */
final class RandomRows {
  final Random random;
  final SymbolDictionary symbols = new SymbolDictionary();
  final CountingMemory memory = new CountingMemory();
  final RunSchema schema;
  final RunContext context;
  private final List<IntToLongFunction> columns = new ArrayList<>();

  /** Counts the bytes that have not been freed. */
  static final class CountingMemory implements Memory {
    long bytes;
    long peak;

    @Override
    public MemoryBlock allocate(long size) {
      bytes += size;
      peak = Math.max(peak, bytes);
      return new NativeMemory().allocate(size);
    }

    @Override
    public void free(MemoryBlock block) {
      bytes -= block.size();
    }
  }

  RandomRows(long seed) {
    random = new Random(Hashing.ofOne(seed));
    List<Type> types =
        random.ints(random.nextInt(7), 0, 4).mapToObj(i -> Type.values()[i]).toList();
    List<Integer> all = new ArrayList<>(IntStream.range(0, types.size()).boxed().toList());
    Collections.shuffle(all, random);
    schema =
        new RunSchema(
            types, List.copyOf(all.subList(0, random.nextInt(Math.min(3, all.size()) + 1))));
    context = new RunContext(memory, symbols, RunLimits.forVectorsOf(1 << random.nextInt(1, 11)));
    types.forEach(type -> columns.add(typed(type, shape())));
  }

  private IntToLongFunction shape() {
    int shift = random.nextInt(Long.SIZE);
    long base = random.nextLong();
    int period = 1 + random.nextInt(200);
    return switch (random.nextInt(8)) {
      case 0 -> _ -> random.nextLong();
      case 1 -> _ -> random.nextLong() >> shift;
      case 2 -> _ -> random.nextLong() >> random.nextInt(Long.SIZE);
      case 3 -> _ -> random.nextInt(10) > 0 ? base : random.nextLong();
      case 4 -> row -> base + row % period;
      case 5 -> row -> Hashing.ofOne(row / period);
      case 6 -> row -> base + ((long) row << shift);
      default -> _ -> random.nextInt(4) - 2L;
    };
  }

  private IntToLongFunction typed(Type type, IntToLongFunction shape) {
    if (type != Type.SYMBOL) {
      return shape;
    }
    return random.nextInt(4) == 0
        ? row -> symbols.intern(ofOneHash(shape.applyAsLong(row)))
        : row -> symbols.intern(Long.toString(shape.applyAsLong(row)).replace("0", ""));
  }

  /** The second word cancels the first. */
  private static byte[] ofOneHash(long value) {
    long sofar = Hashing.extend(Hashing.extend(Hashing.SEED, 2 * Long.BYTES), value);
    return new ByteSink().putLong(value).putLong(sofar).take();
  }

  List<List<Long>> draw() {
    return IntStream.range(0, random.nextInt(1 << random.nextInt(1, 14)))
        .mapToObj(row -> columns.stream().map(column -> column.applyAsLong(row)).toList())
        .toList();
  }

  RowBlock block(List<List<Long>> rows) {
    long[][] values = new long[schema.width()][];
    Arrays.setAll(values, column -> rows.stream().mapToLong(row -> row.get(column)).toArray());
    return new RowBlock(schema.types(), values, rows.size(), symbols);
  }

  TableImage run(List<List<Long>> rows) {
    return TableImage.sorted(RowCursor.of(block(rows)), schema, RowMerge.SET, context);
  }

  List<Long> keyOf(List<Long> row) {
    return schema.key().stream().map(row::get).toList();
  }

  long hashOf(List<Long> row) {
    long hash = Hashing.SEED;
    for (int column : schema.key()) {
      hash = Hashing.extend(hash, row.get(column) & schema.types().get(column).portableBits());
    }
    return hash;
  }

  long[][] keysOf(List<List<Long>> rows) {
    RowBlock block = block(rows);
    return schema.key().stream().map(column -> block.columns()[column]).toArray(long[][]::new);
  }

  int[] find(RunList runs, List<List<Long>> rows) {
    int[] groups = new int[rows.size()];
    runs.find(keysOf(rows), rows.stream().mapToLong(this::hashOf).toArray(), rows.size(), groups);
    return groups;
  }

  /** The order as it is documented. */
  Comparator<List<Long>> order() {
    Comparator<List<Long>> order = Comparator.comparing(this::hashOf, Long::compareUnsigned);
    for (int column : Stream.concat(schema.key().stream(), schema.values().stream()).toList()) {
      Type type = schema.types().get(column);
      Comparator<Long> byValue =
          type == Type.SYMBOL
              ? Comparator.<Long>comparingLong(id -> id >> Integer.SIZE)
                  .thenComparing(symbols::compare)
              : Comparator.comparingLong(type::sortable);
      order = order.thenComparing(row -> row.get(column), byValue);
    }
    return order;
  }

  List<List<Long>> merged(List<List<Long>> rows, RowMerge merge) {
    List<List<Long>> sorted = rows.stream().sorted(order()).toList();
    if (merge == RowMerge.ALL || merge == RowMerge.SET) {
      return merge == RowMerge.ALL ? sorted : sorted.stream().distinct().toList();
    }
    Map<List<Long>, List<Long>> best = new HashMap<>();
    (merge == RowMerge.MAX ? sorted : sorted.reversed())
        .forEach(row -> best.put(row.subList(0, row.size() - 1), row));
    return best.values().stream().sorted(order()).toList();
  }

  RowMerge anyMerge() {
    boolean canMergeLast =
        schema.values().contains(schema.width() - 1) && schema.types().getLast() != Type.SYMBOL;
    return RowMerge.values()[random.nextInt(canMergeLast ? 4 : 2)];
  }

  /** Reads in pieces of any length, to any place. */
  List<List<Long>> read(RowCursor cursor) {
    List<List<Long>> rows = new ArrayList<>();
    long[][] block = new long[cursor.width()][2100];
    long promised = cursor.remaining();
    for (int count = -1; count != 0; ) {
      int at = random.nextInt(3);
      count = cursor.read(block, at, 1 + random.nextInt(1 << random.nextInt(12)));
      IntStream.range(at, at + count)
          .forEach(row -> rows.add(Arrays.stream(block).map(column -> column[row]).toList()));
    }
    assertTrue(rows.size() <= promised);
    return rows;
  }
}
