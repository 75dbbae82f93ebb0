package org.accrete.runtime.port;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.plan.EvaluationError;

/**
 * What a task that evaluates rules has left. Another attempt may leave other numbers of rows, since
 * it may drop other repeats, but it leaves them for the same partitions.
 *
 * @param outputs only those that have rows
 */
public record TaskSummary(
    PassTask task,
    List<Output> outputs,
    List<PipelineStats> pipelines,
    Set<EvaluationError> errors) {

  /**
   * Its run for one later pass.
   *
   * @param bytes of its file
   * @param mostRows for any one partition
   * @param partitions those that it has rows for, as a {@link BitSet}'s bytes
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Output(int pass, long rows, long bytes, long mostRows, byte[] partitions) {
    /** Whether all its rows are for this partition. */
    public boolean isOnlyFor(int partition) {
      return mostRows == rows && BitSet.valueOf(partitions).get(partition);
    }

    /** Both runs together. No partition then has more than the {@code mostRows}. */
    public Output plus(Output other) {
      BitSet both = BitSet.valueOf(partitions);
      both.or(BitSet.valueOf(other.partitions));
      return new Output(
          pass,
          rows + other.rows,
          bytes + other.bytes,
          mostRows + other.mostRows,
          both.toByteArray());
    }
  }

  public Optional<Output> outputFor(int pass) {
    return outputs.stream().filter(each -> each.pass == pass).findAny();
  }
}
