package org.accrete.formats.common;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.accrete.core.columns.RowBlock;

/** A piece of one file. It holds nothing open, and can be read any number of times. */
public interface FileSplit {
  /** A binary file is not cut into pieces of fewer rows. */
  int FEWEST_ROWS = 8192;

  void read(Consumer<RowBlock> blocks);

  /** The heap that reading takes, apart from the blocks. This may read the file's headers. */
  default long heapBytes() {
    return 0;
  }

  /** No block has more rows. */
  default int mostBlockRows() {
    return Integer.MAX_VALUE;
  }

  /** The same piece, with each block changed. */
  default FileSplit map(UnaryOperator<RowBlock> change) {
    FileSplit piece = this;
    return new FileSplit() {
      @Override
      public void read(Consumer<RowBlock> blocks) {
        piece.read(block -> blocks.accept(change.apply(block)));
      }

      @Override
      public long heapBytes() {
        return piece.heapBytes();
      }

      @Override
      public int mostBlockRows() {
        return piece.mostBlockRows();
      }
    };
  }

  /** Reads the piece, unless its format says how long it is. */
  default long countRows() {
    AtomicLong rows = new AtomicLong();
    read(block -> rows.addAndGet(block.rows()));
    return rows.get();
  }
}
