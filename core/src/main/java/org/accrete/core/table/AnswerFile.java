package org.accrete.core.table;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.wire.Tag;

/**
 * Small answers of any types that share one part, and so one sync on each of its hosts. The part is
 * an ordinary one, with a single column of numbers. Those are the bytes of encoded {@link
 * RowBlock}s, each of which begins a new row.
 */
public final class AnswerFile {
  /** Where one block lies in the part. */
  public record Extent(@Tag(1) int firstRow, @Tag(2) int bytes) {
    public int rows() {
      return Math.ceilDiv(bytes, Long.BYTES);
    }

    /** The block, given these {@link #rows} of the part. */
    public RowBlock decode(RowBlock words) {
      return RowBlock.decode(Arrays.copyOf(bytesOf(words), bytes), new SymbolDictionary());
    }

    /** The block's bytes, given those of the whole file. */
    public byte[] within(byte[] file) {
      return Arrays.copyOfRange(file, firstRow * Long.BYTES, firstRow * Long.BYTES + bytes);
    }
  }

  /** One block of a file that has been written. */
  public record Slice(@Tag(1) Part part, @Tag(2) Extent extent) {
    /** A later block of the file, whose extent is counted from the end of this one. */
    public Slice following(Extent later) {
      return new Slice(
          part, new Extent(extent.firstRow + extent.rows() + later.firstRow, later.bytes));
    }
  }

  private final List<byte[]> blocks = new ArrayList<>();
  private int rows;

  /** The bytes that some rows of the part hold. */
  public static byte[] bytesOf(RowBlock words) {
    ByteBuffer bytes = ByteBuffer.allocate(words.rows() * Long.BYTES);
    bytes.asLongBuffer().put(words.columns()[0], 0, words.rows());
    return bytes.array();
  }

  public Extent add(byte[] block) {
    Extent extent = new Extent(rows, block.length);
    blocks.add(block);
    rows += extent.rows();
    return extent;
  }

  public long bytes() {
    return (long) rows * Long.BYTES;
  }

  public TableImage write(Memory memory) {
    return TableImage.unordered(words(), memory);
  }

  /** The rows of its part. */
  public RowBlock words() {
    ByteBuffer all = ByteBuffer.allocate(rows * Long.BYTES);
    for (byte[] block : blocks) {
      all.put(block).position(Math.ceilDiv(all.position(), Long.BYTES) * Long.BYTES);
    }
    long[] words = new long[rows];
    all.flip().asLongBuffer().get(words);
    return new RowBlock(List.of(Type.NUMBER), new long[][] {words}, rows, new SymbolDictionary());
  }
}
