package org.accrete.core.rows;

import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;

/**
 * One relation's rows, cut into numbered splits. Splits share no state, and a split yields the same
 * blocks every time it is read, so any thread or machine can take any split, or redo one that was
 * lost. Rows may repeat.
 */
public interface RowSource {
  RelationSchema schema();

  int splits();

  /**
   * Hands over one split's rows, in no blocks, one or several. No block is empty or larger than
   * {@link #blockRows}, and each belongs to the receiver.
   *
   * @throws InputError if the rows cannot be read; some blocks may have been handed over by then
   */
  void read(int split, Consumer<RowBlock> blocks);

  /** The heap that reading a split takes, apart from its blocks. This may read a file's headers. */
  default long heapBytes(int split) {
    return 0;
  }

  /** No block of the split has more rows. */
  default int mostBlockRows(int split) {
    return blockRows(schema().arity());
  }

  /** Reads every split in order, on the calling thread. */
  default void readAll(Consumer<RowBlock> blocks) {
    for (int split = 0; split < splits(); split++) {
      read(split, blocks);
    }
  }

  /** The most rows in a block of this many columns: about a million, and always encodable. */
  static int blockRows(int arity) {
    return Math.min(1 << 20, RowBlock.MAX_VALUES / 2 / Math.max(1, arity));
  }

  /**
   * How large to make the splits of an input of {@code total} rows or bytes: small enough that a
   * modest input still spreads over a cluster, within the given bounds. Each split costs an entry
   * in the coordinators' log, so from 16 to 192 their number grows only with the square root of the
   * input.
   */
  static long splitSize(long total, long least, long most) {
    int splits = Math.clamp((long) Math.sqrt((double) total / (double) least), 16, 192);
    return Math.clamp(Math.ceilDiv(total, splits), Math.min(least, most), most);
  }
}
