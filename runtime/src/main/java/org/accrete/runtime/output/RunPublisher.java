package org.accrete.runtime.output;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.WrittenRun;
import org.jspecify.annotations.Nullable;

/**
 * Writes one partition's rows, which come in order, a few at a time, and publishes them. They make
 * one part, unless they are too many for a run, or none.
 */
public final class RunPublisher implements AutoCloseable {
  private record Open(PartDraft draft, RunWriter writer) {}

  private final PartStorage storage;
  private final RunSchema schema;
  private final RunContext context;
  private final long table;
  private final int partition;
  private final int firstOrdinal;
  private final List<Part> mergedFrom;
  private final List<Part> parts = new ArrayList<>();
  private final List<CompletableFuture<?>> stored = new ArrayList<>();
  private Statistics statistics = Statistics.EMPTY;
  private @Nullable Open open;
  private long rowsInRun;
  private boolean ordered = true;

  /** {@code mergedFrom} is as in {@link PartDraft#publish}. */
  public RunPublisher(
      PartStorage storage,
      RunSchema schema,
      RunContext context,
      long table,
      int partition,
      int firstOrdinal,
      List<Part> mergedFrom) {
    this.storage = storage;
    this.schema = schema;
    this.context = context;
    this.table = table;
    this.partition = partition;
    this.firstOrdinal = firstOrdinal;
    this.mergedFrom = mergedFrom;
  }

  /** For rows in another order than the schema's, which it keeps. */
  public void keepOrder() {
    ordered = false;
  }

  /** Writes at most so many of the cursor's rows, and says how many. That is 0 only at the end. */
  public int write(RowCursor rows, int most) {
    if (rowsInRun == context.limits().runRows()) {
      publish(List.of());
    }
    long before = rowsInRun;
    rows.drainTo(this::add, Math.min(most, context.limits().runRows() - rowsInRun));
    return (int) (rowsInRun - before);
  }

  private void add(long[][] columns, int count) {
    if (open == null) {
      PartDraft draft = storage.newDraft();
      open =
          new Open(
              draft,
              ordered
                  ? new RunWriter(schema, context, draft::append)
                  : RunWriter.unordered(schema.types(), context, draft::append));
    }
    open.writer.add(columns, count);
    rowsInRun += count;
  }

  /** The future completes once every part is durable. */
  public CompletableFuture<?> finish() {
    publish(parts.isEmpty() ? mergedFrom : List.of());
    return CompletableFuture.allOf(stored.toArray(CompletableFuture<?>[]::new));
  }

  private void publish(List<Part> recipe) {
    if (open != null) {
      WrittenRun run = open.writer.finish();
      parts.add(run.part(table, partition, firstOrdinal + parts.size()));
      statistics = statistics.plus(run.statistics());
      stored.add(open.draft.publish(parts.getLast(), recipe));
      close();
    }
    rowsInRun = 0;
  }

  public List<Part> parts() {
    return List.copyOf(parts);
  }

  public Statistics statistics() {
    return statistics;
  }

  @Override
  public void close() {
    if (open != null) {
      open.writer.close();
      open.draft.close();
      open = null;
    }
  }
}
