package org.accrete.runtime.pass;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Optional;
import org.accrete.core.table.BinarySearch;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.CorruptBlock;
import org.accrete.runtime.port.RuntimeLimits;

/** An answer from runs. Their pieces are only checked and copied, since they lie as they travel. */
final class RunReply extends Reply<Optional<RunReply.OpenRun>> {
  /** Such rows take few bytes and little time, and a frame costs as much as thousands of them. */
  private static final int STEPS = 4;

  /** A shorter piece is read with the page faults that it takes. */
  private static final int LONG_PIECE_BYTES = 32 << 10;

  /** A run, with its file's bytes. */
  record OpenRun(GroupedRun run, MemorySegment bytes) {}

  private final PassContext context;

  RunReply(PassContext context, RangeMessage.Want want) {
    super(want, mostRows(context.limits()));
    this.context = context;
  }

  static int mostRows(RuntimeLimits limits) {
    return STEPS * limits.stepRows();
  }

  @Override
  int add(int input, int from, Optional<OpenRun> open) {
    long edition = open.map(each -> each.run().edition()).orElse(0L);
    List<GroupedRun.Piece> pieces =
        open.map(each -> each.run().ranges().get(want.task().partition())).orElse(List.of());
    int next = BinarySearch.first(0, pieces.size(), at -> pieces.get(at).from() >= from);
    if (next == pieces.size()) {
      addEnd(input, edition, from);
    }
    int before = readRows();
    for (; next < pieces.size() && !isFull(); next++) {
      GroupedRun.Piece piece = pieces.get(next);
      beginPiece().put(read(open.orElseThrow(), piece));
      endPiece(input, edition, piece.from(), piece.to(), next == pieces.size() - 1, piece.rows());
    }
    return readRows() - before;
  }

  private byte[] read(OpenRun open, GroupedRun.Piece piece) {
    MemorySegment mapped = open.bytes().asSlice(piece.offset(), piece.bytes());
    if (piece.bytes() >= LONG_PIECE_BYTES) {
      context.memory().pager().readAhead(mapped);
    }
    byte[] copy = mapped.toArray(ValueLayout.JAVA_BYTE);
    if (Checksums.of(MemorySegment.ofArray(copy)) != piece.checksum()) {
      throw new CorruptBlock(open.run().file(), piece.offset());
    }
    return copy;
  }
}
