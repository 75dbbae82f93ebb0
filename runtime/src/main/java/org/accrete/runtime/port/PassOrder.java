package org.accrete.runtime.port;

import java.util.List;
import java.util.Optional;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.ColumnRanges;
import org.accrete.core.plan.Route;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunSchema;

/**
 * A pass, as every node is told it. Only the inputs' holders change while it runs.
 *
 * @param table the one that it makes, of the inputs' distinct rows
 * @param account the load or the stage that is charged for it
 * @param slices each partition is sorted in so many tasks, which take equal shares of every range
 * @param excluded rows to leave out of the inputs that are {@code filtered}
 * @param sampleBytes what the table's sample may take
 * @param ofRuns whether the inputs are the runs of a stage's tasks. Each is then named by its task,
 *     and has an estimate of its rows that is 0 only if it has none
 */
public record PassOrder(
    long table,
    long account,
    String analyst,
    RunSchema schema,
    Route route,
    int partitions,
    int slices,
    List<Input> inputs,
    Optional<ColumnRanges> excluded,
    long sampleBytes,
    boolean ofRuns) {

  /**
   * A file of rows, and the live nodes that should have it, in the order in which to ask them.
   *
   * @param staysPut whether it is a run that has rows only for the partition of its own task
   */
  public record Input(Part part, List<NodeId> holders, boolean filtered, boolean staysPut) {
    public Input(Part part, List<NodeId> holders, boolean filtered) {
      this(part, holders, filtered, false);
    }
  }

  /**
   * Whether the task needs any of the input's rows. Two attempts may leave a run's rows in
   * different orders, so its ranges cannot be shared out among slices.
   */
  public boolean needs(PassTask task, int input) {
    Input run = inputs.get(input);
    return !ofRuns
        || (run.part().rows() > 0
            && input % slices == task.slice()
            && (!run.staysPut() || run.part().partition() == task.partition()));
  }

  public long inputRows() {
    return inputs.stream().mapToLong(input -> input.part().rows()).sum();
  }
}
