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
      ByteBuffer encoded = ByteBuffer.allocate(rows() * Long.BYTES);
      encoded.asLongBuffer().put(words.columns()[0], 0, rows());
      return RowBlock.decode(Arrays.copyOf(encoded.array(), bytes), new SymbolDictionary());
    }
  }

  /** One block of a file that has been written. */
  public record Slice(@Tag(1) Part part, @Tag(2) Extent extent) {}

  private final List<byte[]> blocks = new ArrayList<>();
  private int rows;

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
    ByteBuffer all = ByteBuffer.allocate(rows * Long.BYTES);
    for (byte[] block : blocks) {
      all.put(block).position(Math.ceilDiv(all.position(), Long.BYTES) * Long.BYTES);
    }
    long[] words = new long[rows];
    all.flip().asLongBuffer().get(words);
    return TableImage.unordered(
        new RowBlock(List.of(Type.NUMBER), new long[][] {words}, rows, new SymbolDictionary()),
        memory);
  }
}
