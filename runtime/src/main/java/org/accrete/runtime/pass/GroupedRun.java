package org.accrete.runtime.pass;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.TaskSummary;

/**
 * The rows that one attempt has left on this node for one later pass. Its file is a series of
 * sections, each in the order of the rows' partitions.
 *
 * @param edition tells it from the runs of the task's other attempts
 * @param sections for each, the row at which every partition's rows begin, and then where it ends
 */
record GroupedRun(Part file, long edition, List<int[]> sections) {
  RangeReply.Range range(int partition, MemorySegment bytes) {
    List<RangeReply.Stretch> stretches = new ArrayList<>();
    for (int[] starts : sections) {
      int length = starts[partition + 1] - starts[partition];
      if (length > 0) {
        stretches.add(new RangeReply.Stretch(file, bytes, starts[partition], length));
      }
    }
    return new RangeReply.Range(edition, stretches);
  }

  TaskSummary.Output summary(int pass) {
    BitSet partitions = new BitSet();
    long most = 0;
    for (int partition = 0; partition < sections.getFirst().length - 1; partition++) {
      long rows = 0;
      for (int[] starts : sections) {
        rows += starts[partition + 1] - starts[partition];
      }
      partitions.set(partition, rows > 0);
      most = Math.max(most, rows);
    }
    return new TaskSummary.Output(pass, file.rows(), file.bytes(), most, partitions.toByteArray());
  }
}
