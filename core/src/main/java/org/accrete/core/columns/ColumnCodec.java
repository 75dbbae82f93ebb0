package org.accrete.core.columns;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.accrete.core.env.Network;
import org.accrete.core.memory.LimitExceeded;

/**
 * One column of values as bytes, for sockets and checkpoints. Everything is little-endian.
 *
 * <p>A numeric column is a width (one byte, 0 to 8), a base (eight bytes), and each value less the
 * base in that many bytes. A symbol column is each value's length (four bytes) and its bytes.
 * Between nodes, a negative length -n stands for the column's nth value, so that a long symbol is
 * not repeated.
 */
public final class ColumnCodec {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Only symbols that are longer than this are worth looking for among the earlier rows. */
  public static final int LONG_SYMBOL_BYTES = 256;

  /** What a frame or a checkpoint's chunk may grow to. It is on the heap up to three times. */
  private static final long MOST_SINK_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 24, 4 << 20, Network.MAX_FRAME_BYTES * 3 / 4);

  private ColumnCodec() {}

  /** How many bytes hold every unsigned value up to {@code range}. */
  public static int width(long range) {
    return (Long.SIZE + 7 - Long.numberOfLeadingZeros(range)) / 8;
  }

  /** The bits that a value of this many bytes may have set. */
  public static long mask(int width) {
    return width == Long.BYTES ? -1L : (1L << (width * 8)) - 1;
  }

  /**
   * Appends {@code values[0..rows)}, for another node or a disk.
   *
   * @throws LimitExceeded if its symbols would make {@code out} too large to send
   */
  public static void write(
      ByteSink out, Type type, long[] values, int rows, SymbolDictionary symbols) {
    if (type != Type.SYMBOL || symbols.longest() <= LONG_SYMBOL_BYTES) {
      writeInFull(out, type, values, rows, symbols);
      return;
    }
    Map<Long, Integer> firstRows = new HashMap<>();
    for (int row = 0; row < rows; row++) {
      int length = symbols.length(values[row]);
      Integer first = length > LONG_SYMBOL_BYTES ? firstRows.putIfAbsent(values[row], row) : null;
      if (first != null) {
        out.putInt(-1 - first);
      } else if (length > LONG_SYMBOL_BYTES && (long) out.size() + length > MOST_SINK_BYTES) {
        throw tooWide(MOST_SINK_BYTES);
      } else {
        out.putInt(length).put(symbols.bytes(values[row]));
      }
    }
  }

  /** The failure of a query whose rows hold more text than may be on its way at once. */
  private static LimitExceeded tooWide(long limitBytes) {
    return new LimitExceeded(
        "one batch of its rows holds more than %d MiB of long symbols; number them, and join on the numbers"
            .formatted(limitBytes >> 20));
  }

  /** Appends {@code values[0..rows)} with every symbol written out, as clients read them. */
  static void writeInFull(
      ByteSink out, Type type, long[] values, int rows, SymbolDictionary symbols) {
    if (type == Type.SYMBOL) {
      symbols.write(values, rows, out);
      return;
    }
    if (rows > 0 && width(Math.abs(values[rows - 1] - values[0])) == Long.BYTES) {
      writeWhole(out, values, rows);
    } else {
      writeNarrowed(out, values, rows);
    }
  }

  private static void writeWhole(ByteSink out, long[] values, int rows) {
    out.putByte(Long.BYTES).putLong(0).putLongs(values, rows);
  }

  private static void writeNarrowed(ByteSink out, long[] values, int rows) {
    // Two bounds on the range, each far cheaper than finding the least and the greatest: the bits
    // in which values differ from the first, and how far from it they lie.
    long first = rows == 0 ? 0 : values[0];
    long differing = 0;
    long distance = 0;
    for (int row = 0; row < rows; row++) {
      long offset = values[row] - first;
      differing |= values[row] ^ first;
      distance |= (offset << 1) ^ (offset >> 63);
    }
    int width = Math.min(width(differing), width(distance));
    if (width == Long.BYTES) {
      writeWhole(out, values, rows);
      return;
    }
    long base = width == width(differing) ? first & ~mask(width) : first - (mask(width) >>> 1) - 1;
    out.putByte(width).putLong(base);
    int at = out.claim(rows * width);
    byte[] bytes = out.array();
    for (int row = 0; row < rows; row++, at += width) {
      LONGS.set(bytes, at, values[row] - base);
    }
  }

  /** Reads into {@code values[0..rows)} from a little-endian buffer that wraps a whole array. */
  public static void read(
      ByteBuffer in, Type type, long[] values, int rows, SymbolDictionary symbols) {
    if (type == Type.SYMBOL) {
      readSymbols(in, values, rows, symbols);
      return;
    }
    int width = in.get();
    long base = in.getLong();
    if (width < 0 || width > Long.BYTES) {
      throw new IllegalArgumentException("a column cannot be " + width + " bytes wide");
    }
    int at = skip(in, Math.multiplyExact(rows, width));
    if (width == Long.BYTES && base == 0) {
      in.slice(at, rows * width).order(in.order()).asLongBuffer().get(values, 0, rows);
    } else {
      readNarrowed(in.array(), at, width, base, values, rows);
    }
  }

  private static void readNarrowed(
      byte[] bytes, int start, int width, long base, long[] values, int rows) {
    int at = start;
    long mask = mask(width);
    int room = bytes.length - Long.BYTES - at;
    int wholeWords = room < 0 || width == 0 ? 0 : Math.min(rows, room / width + 1);
    for (int row = 0; row < wholeWords; row++, at += width) {
      values[row] = base + ((long) LONGS.get(bytes, at) & mask);
    }
    for (int row = wholeWords; row < rows; row++, at += width) {
      long value = 0;
      for (int i = width - 1; i >= 0; i--) {
        value = value << 8 | (bytes[at + i] & 0xFF);
      }
      values[row] = base + value;
    }
  }

  private static void readSymbols(
      ByteBuffer in, long[] values, int rows, SymbolDictionary symbols) {
    int first = in.position();
    for (int row = 0; row < rows; row++) {
      int start = skip(in, Math.max(0, in.getInt()));
      values[row] = SecretHash.bytes(in.array(), start, in.position());
    }
    symbols.prepareFor(values, rows);
    in.position(first);
    for (int row = 0; row < rows; row++) {
      int length = in.getInt();
      int start = skip(in, Math.max(0, length));
      values[row] =
          length < 0
              ? values[Objects.checkIndex(-1 - length, row)]
              : symbols.intern(values[row], in.array(), start, in.position());
    }
  }

  /** A buffer over the array that {@link #read} accepts. */
  public static ByteBuffer reader(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int skip(ByteBuffer in, int length) {
    if (length < 0 || length > in.remaining()) {
      throw new IllegalArgumentException("a column runs past the end of its block");
    }
    int start = in.position();
    in.position(start + length);
    return start;
  }
}
