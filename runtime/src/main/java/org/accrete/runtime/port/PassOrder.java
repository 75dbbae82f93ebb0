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
 * @param account the load that is charged for it
 * @param slices each partition is sorted in so many tasks, which take equal shares of every range
 * @param excluded rows to leave out of the inputs that are {@code filtered}
 * @param sampleBytes what the table's sample may take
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
    long sampleBytes) {

  /** A file of rows, and the live nodes that should have it, in the order in which to ask them. */
  public record Input(Part part, List<NodeId> holders, boolean filtered) {}

  public long inputRows() {
    return inputs.stream().mapToLong(input -> input.part().rows()).sum();
  }
}
