package org.accrete.runtime.pass;

import java.util.List;
import org.accrete.runtime.port.PassTask;

/**
 * What a maker and a source say to each other. Any of it may be lost, late or said again. An input
 * is named by its place in the pass's order. Its <i>range</i> is its rows for one partition, which
 * every holder of one <i>edition</i> numbers alike. Only a task's run has several editions.
 */
@SuppressWarnings("ArrayRecordComponent")
sealed interface RangeMessage {
  PassTask task();

  /** What travels as one frame. */
  record Frame(List<RangeMessage> messages) {}

  /** Send these inputs' ranges, each from this position on, until the answer has so many bytes. */
  record Want(PassTask task, long request, int[] inputs, int[] positions, int mostBytes)
      implements RangeMessage {}

  /**
   * The answer to a {@link Want}.
   *
   * @param absent the inputs that the source lacks
   * @param columns those of each piece in turn
   */
  record Rows(PassTask task, long request, List<Piece> pieces, List<Integer> absent, byte[] columns)
      implements RangeMessage {}

  /** The source has the inputs, but lacks the room to serve them. */
  record Refused(PassTask task, String reason) implements RangeMessage {}

  /**
   * The positions of a range from {@code from} up to {@code to}.
   *
   * @param rows how many of them belong in the table
   * @param edition of the input. Positions in different editions have nothing to do with each other
   */
  record Piece(int input, int from, int to, boolean last, int rows, int bytes, long edition) {}
}
