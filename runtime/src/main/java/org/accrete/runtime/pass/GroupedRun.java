package org.accrete.runtime.pass;

import java.util.BitSet;
import java.util.List;
import org.accrete.core.columns.UnorderedRowCodec;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.TaskSummary;

/**
 * The rows that one attempt has left on this node for one later pass. Its file is nothing but
 * pieces, each with some rows of one partition as {@link UnorderedRowCodec} writes them.
 *
 * @param edition tells it from the runs of the task's other attempts
 * @param ranges for each partition, its pieces in order
 */
record GroupedRun(Part file, long edition, List<List<Piece>> ranges) {
  /**
   * The positions of a range from {@code from} up to {@code to}, and where in the file they lie.
   */
  record Piece(int from, int to, long offset, int bytes, int checksum) {
    int rows() {
      return to - from;
    }
  }

  static int rowsOf(List<Piece> range) {
    return range.isEmpty() ? 0 : range.getLast().to();
  }

  TaskSummary.Output summary(int pass) {
    BitSet partitions = new BitSet();
    long most = 0;
    for (int partition = 0; partition < ranges.size(); partition++) {
      partitions.set(partition, !ranges.get(partition).isEmpty());
      most = Math.max(most, rowsOf(ranges.get(partition)));
    }
    return new TaskSummary.Output(pass, file.rows(), file.bytes(), most, partitions.toByteArray());
  }
}
