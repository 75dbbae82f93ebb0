package org.accrete.verification.faults.clients;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.verification.faults.history.RowSample;
import org.accrete.workloads.direct.OutputDigest;

/** Reduces a relation's pages to the {@link RowSample} that go on record. Safe for any thread. */
final class RowSampler implements Consumer<RowBlock> {
  private static final long ROWS_KEPT = 1500;

  private final Mark mark;
  private final long oneIn;
  private final Map<Long, String> sample = new HashMap<>();
  private long rowSample;
  private long digest;

  RowSampler(Mark mark, long finalRows) {
    this.mark = mark;
    this.oneIn = Math.max(1, Math.ceilDiv(finalRows, ROWS_KEPT));
  }

  @Override
  public synchronized void accept(RowBlock block) {
    rowSample += block.rows();
    digest += Digest.of(block);
    int keyColumns = block.types().size() - (mark.improves() ? 1 : 0);
    for (int row = 0; row < block.rows(); row++) {
      long key = 0;
      for (int column = 0; column < keyColumns; column++) {
        long bits = block.columns()[column][row];
        boolean symbol = block.types().get(column) == Type.SYMBOL;
        key = Hashing.extend(key, symbol ? Hashing.bytes(block.symbols().bytes(bits)) : bits);
      }
      if (key % oneIn == 0) {
        sample.put(key, mark.improves() ? sortable(block, keyColumns, row) : "");
      }
    }
  }

  synchronized RowSample rowSample() {
    return new RowSample(new OutputDigest(rowSample, digest), mark, Map.copyOf(sample));
  }

  private static String sortable(RowBlock block, int column, int row) {
    long bits = block.columns()[column][row];
    HexFormat hex = HexFormat.of();
    return switch (block.types().get(column)) {
      case NUMBER -> hex.toHexDigits(bits ^ Long.MIN_VALUE);
      case UNSIGNED -> hex.toHexDigits(bits);
      case FLOAT -> hex.toHexDigits(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
      case SYMBOL -> hex.formatHex(block.symbols().bytes(bits));
    };
  }
}
