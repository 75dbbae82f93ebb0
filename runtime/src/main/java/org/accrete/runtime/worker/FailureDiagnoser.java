package org.accrete.runtime.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.table.CorruptBlock;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.port.StageFailure;

/** Turns whatever a {@link StageTask} met into a {@link StageFailure}. */
final class FailureDiagnoser {
  private static final System.Logger LOG = System.getLogger(FailureDiagnoser.class.getName());

  private final WorkerContext context;
  private final Collection<OwnedPartition> partitions;

  FailureDiagnoser(WorkerContext context, Collection<OwnedPartition> partitions) {
    this.context = context;
    this.partitions = partitions;
  }

  /** Says what went wrong, and tells storage if the cause lies there. */
  StageFailure diagnose(Throwable error, StageAssignment assignment) {
    if ((error instanceof CompletionException || error instanceof UncheckedIOException)
        && error.getCause() != null) {
      return diagnose(error.getCause(), assignment);
    }
    StageFailure.Kind kind = StageFailure.Kind.FATAL;
    if (error instanceof CorruptBlock corrupt) {
      context.parts().suspect(corrupt.part());
      kind = StageFailure.Kind.CORRUPT_INPUT;
    } else if (error instanceof CorruptSpill) {
      LOG.log(Level.WARNING, error.getMessage() + "; have this node's disk checked");
      kind = StageFailure.Kind.CORRUPT_INPUT;
    } else if (MemoryExhausted.isForDisk(error)) {
      context.parts().diskRefused(String.valueOf(error.getMessage()));
      kind = StageFailure.Kind.DISK_FULL;
    } else if (error instanceof MemoryExhausted) {
      kind = StageFailure.Kind.MEMORY_FULL;
    } else if (error instanceof IOException) {
      kind = StageFailure.Kind.DISK_FULL;
    }
    return new StageFailure(kind, context.self(), explain(error, assignment));
  }

  StageFailure refusedCheckpoints() {
    return new StageFailure(
        StageFailure.Kind.DISK_FULL,
        context.self(),
        "node " + context.self() + " could not save its work: a backup refuses its checkpoints");
  }

  private String explain(Throwable error, StageAssignment assignment) {
    if (error instanceof CorruptBlock || error instanceof CorruptSpill) {
      return "on node " + context.self() + ", " + error.getMessage();
    } else if (error instanceof IOException) {
      return "node " + context.self() + " could not save its work: " + error.getMessage();
    } else if (error instanceof LimitExceeded || error instanceof OutOfMemoryError) {
      String reason =
          error instanceof LimitExceeded
              ? error.getMessage()
              : "it ran out of heap; use fewer or shorter symbols, or smaller rules";
      return "%s is too much for node %s: %s"
          .formatted(assignment.order.plan().title(), context.self(), reason);
    } else if (error instanceof MemoryExhausted) {
      List<Long> rows = OwnedPartition.rowsByStore(partitions, assignment.order.plan());
      String largest =
          IntStream.range(0, rows.size())
              .boxed()
              .max(Comparator.comparing(rows::get))
              .map(store -> assignment.order.plan().stores().get(store).name())
              .orElse("");
      return "relation %s outgrew node %s: %s"
          .formatted(largest, context.self(), error.getMessage());
    }
    LOG.log(Level.ERROR, "stage " + assignment.order.id() + " failed", error);
    return "internal error on node " + context.self() + ", described in its log: " + error;
  }
}
