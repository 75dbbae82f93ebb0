package org.accrete.formats.common;

import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/** A relation whose rows are those of some pieces of files. */
public record SplitRows(RelationSchema schema, List<FileSplit> pieces) implements RowSource {
  @Override
  public int splits() {
    return pieces.size();
  }

  @Override
  public long heapBytes(int split) {
    return pieces.get(split).heapBytes();
  }

  @Override
  public int mostBlockRows(int split) {
    return Math.min(pieces.get(split).mostBlockRows(), RowSource.blockRows(schema.arity()));
  }

  @Override
  public void read(int split, Consumer<RowBlock> blocks) {
    pieces.get(split).read(blocks);
  }
}
