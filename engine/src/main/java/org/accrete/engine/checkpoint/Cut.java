package org.accrete.engine.checkpoint;

import java.nio.ByteBuffer;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.columns.Packing;
import org.accrete.base.wire.Codec;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.partition.Standing;
import org.accrete.engine.store.StoreState;

/**
 * A partition's changes since its last cut, written a piece at a time while the partition works on.
 *
 * <p>The standing is taken when the cut begins and written when it ends, after every change made up
 * to that beginning. So any prefix of a stream is a sound state that covers what its last standing
 * says.
 */
final class Cut {
  private static final int STANDING = -1;

  private final Partition partition;
  private final Standing standing;
  private int store;

  Cut(Partition partition) {
    this.partition = partition;
    standing = partition.standing();
    partition.stores().forEach(StoreState::beginCut);
  }

  /** Writes about {@code pieceBytes}, and says whether that closed the cut. */
  boolean writePiece(ByteSink out, int pieceBytes) {
    while (store < partition.stores().size()) {
      if (out.size() >= pieceBytes) {
        return false;
      }
      int start = out.size();
      if (!partition.stores().get(store).save(out.putInt(store))) {
        out.truncate(start);
        store++;
      }
    }
    out.putInt(STANDING).put(Codec.encode(Standing.class, standing));
    return true;
  }

  static void apply(byte[] piece, Partition partition) {
    ByteBuffer in = Packing.reader(piece);
    while (in.hasRemaining()) {
      int store = in.getInt();
      if (store == STANDING) {
        byte[] rest = new byte[in.remaining()];
        in.get(rest);
        partition.restore(Codec.decode(Standing.class, rest));
      } else {
        partition.stores().get(store).restore(in);
      }
    }
  }
}
