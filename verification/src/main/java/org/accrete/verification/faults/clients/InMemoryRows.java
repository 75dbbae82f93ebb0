package org.accrete.verification.faults.clients;

import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/** Rows that are already in memory, each block a split. */
record InMemoryRows(RelationSchema schema, List<RowBlock> blocks) implements RowSource {
  @Override
  public int splits() {
    return blocks.size();
  }

  @Override
  public void read(int split, Consumer<RowBlock> receiver) {
    receiver.accept(blocks.get(split));
  }
}
