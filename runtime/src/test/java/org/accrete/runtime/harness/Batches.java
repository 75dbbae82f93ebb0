package org.accrete.runtime.harness;

import java.nio.ByteBuffer;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.RunLengthCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.runtime.exchange.Batch;

/** Batches as they arrive from another worker. */
public final class Batches {
  private Batches() {}

  /** Rows of numbers for the first store. */
  public static Batch of(long[]... columns) {
    ByteSink packed = new ByteSink();
    int rows = columns[0].length;
    for (long[] column : columns) {
      RunLengthCodec.write(packed, Type.NUMBER, column.clone(), rows, new SymbolDictionary());
    }
    return new Batch(0, 0, 1, rows, ByteBuffer.wrap(packed.take()), 0, 0, 0);
  }
}
