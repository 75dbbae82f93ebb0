package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.Type;

/**
 * The start of a {@link LegacyFile}: where everything else in it is.
 *
 * <p>Rows with one key form a group. {@code buckets} leads from a key's hash to a few groups, and
 * {@code starts} from a group to its rows. A key column has one value for each group, and any other
 * column one for each row. A symbol is stored as its place in the file's own list of them.
 *
 * @param runEnds for each column, empty unless it is a {@link RunLengthColumn}
 * @param starts less what they would be if all groups were of one size
 * @param symbolStarts where in the file each symbol's bytes start, and where the last one's end
 */
record TableHeader(
    int rows,
    int groups,
    int bucketBits,
    List<Type> types,
    List<Integer> key,
    List<PackedField> columns,
    List<PackedField> runEnds,
    PackedField buckets,
    PackedField starts,
    PackedField symbolStarts) {
  private static final int MAGIC = 0x31544341; // "ACT1"

  static TableHeader read(MemorySegment file, BlockVerifier verifier) {
    ByteBuffer in = prefix(file, verifier, 2 * Integer.BYTES);
    if (in.getInt() != MAGIC) {
      throw new IllegalArgumentException("not a table file");
    }
    in = prefix(file, verifier, in.getInt()).position(in.position());
    int rows = in.getInt();
    int groups = in.getInt();
    int bucketBits = in.getInt();
    int arity = in.getInt();
    int keyArity = in.getInt();
    List<Type> types = new ArrayList<>();
    while (types.size() < arity) {
      types.add(Type.values()[in.get()]);
    }
    List<Integer> key = new ArrayList<>();
    while (key.size() < keyArity) {
      key.add(in.getInt());
    }
    List<PackedField> columns = fields(in, arity);
    List<PackedField> runEnds = fields(in, arity);
    return new TableHeader(
        rows, groups, bucketBits, types, key, columns, runEnds, field(in), field(in), field(in));
  }

  private static ByteBuffer prefix(MemorySegment file, BlockVerifier verifier, int length) {
    byte[] bytes = file.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE);
    verifier.verify(0, length);
    return ColumnCodec.reader(bytes);
  }

  private static List<PackedField> fields(ByteBuffer in, int count) {
    return Stream.generate(() -> field(in)).limit(count).toList();
  }

  private static PackedField field(ByteBuffer in) {
    return new PackedField(in.getLong(), in.getInt(), in.getInt(), in.getLong(), in.getInt());
  }
}
