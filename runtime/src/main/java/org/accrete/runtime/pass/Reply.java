package org.accrete.runtime.pass;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * One answer to a maker, which takes ranges until it has the rows or the bytes that are wanted.
 *
 * @param <R> says where one partition's rows lie in an input
 */
abstract class Reply<R> implements AutoCloseable {
  private static final int USUAL_ROW_BYTES = 20;

  final RangeMessage.Want want;
  private final int mostRows;
  private final ByteSink columns = new ByteSink();
  private final List<RangeMessage.Piece> pieces = new ArrayList<>();
  private final List<Integer> absent = new ArrayList<>();
  private Optional<String> refusal = Optional.empty();
  private int readRows;
  private int pieceBytes;

  Reply(RangeMessage.Want want, int mostRows) {
    this.want = want;
    this.mostRows = mostRows;
  }

  /** No piece should take more, and no maker wants more at once. */
  static int mostBytes(RuntimeLimits limits) {
    return USUAL_ROW_BYTES * limits.stepRows();
  }

  /** How many of these rows may be one piece: all, unless their symbols are long. */
  static int rowsOfPiece(
      List<Type> types, long[][] rows, int count, SymbolDictionary symbols, int mostBytes) {
    if ((long) symbols.longest() * count * rows.length <= mostBytes) {
      return count;
    }
    int taken = 0;
    for (long bytes = 0; taken < count && bytes < mostBytes; taken++) {
      for (int column = 0; column < rows.length; column++) {
        if (types.get(column) == Type.SYMBOL) {
          bytes += symbols.length(rows[column][taken]);
        }
      }
    }
    return taken;
  }

  /** Adds what fits of an input's range, from this position on, and says how many positions. */
  abstract int add(int input, int from, R range);

  /** Where the next piece's columns are to be written. An earlier one may have failed half way. */
  final ByteSink beginPiece() {
    columns.truncate(pieceBytes);
    return columns;
  }

  /** What has been written since then are so many {@code rows} of these positions. */
  final void endPiece(int input, long edition, int from, int to, boolean last, int rows) {
    pieces.add(
        new RangeMessage.Piece(input, from, to, last, rows, columns.size() - pieceBytes, edition));
    pieceBytes = columns.size();
    readRows += to - from;
  }

  /** The range ends at this position, or before it. */
  final void addEnd(int input, long edition, int position) {
    var _ = beginPiece();
    endPiece(input, edition, position, position, true, 0);
  }

  final boolean isFull() {
    return readRows >= mostRows || pieceBytes >= want.mostBytes() || refusal.isPresent();
  }

  final int readRows() {
    return readRows;
  }

  final int bytes() {
    return pieceBytes;
  }

  final void lacks(int input) {
    absent.add(input);
  }

  final void refuse(String reason) {
    refusal = Optional.of(reason);
  }

  /** Its columns end in a spare word, so that the maker may read whole words. */
  final RangeMessage message() {
    return refusal.isPresent()
        ? new RangeMessage.Refused(want.task(), refusal.get())
        : new RangeMessage.Rows(
            want.task(), want.request(), pieces, absent, beginPiece().putLong(0).take());
  }

  @Override
  public void close() {}
}
