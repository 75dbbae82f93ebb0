package org.accrete.runtime.pass;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Reservation;
import org.accrete.core.memory.Rows;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunWriter;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * Writes a {@link GroupedRun}. It collects batches off the heap until it has a section's worth, so
 * that a partition's rows lie in a few long stretches, however many partitions there are.
 */
final class GroupedRunWriter implements AutoCloseable {
  /** A section takes this fraction of what a sort may. */
  private static final int SORTS_TO_SECTION = 8;

  /** However short memory is, a section has so many vectors. */
  private static final int FEWEST_VECTORS = 64;

  private final PassContext context;
  private final List<Type> types;
  private final int partitions;
  private final Rows buffer;
  private final Reservation room;
  private final long[][] vector;
  private final List<int[]> sections = new ArrayList<>();
  private final PartDraft draft;
  private final RunWriter writer;

  /** For each batch in the buffer, its partition and its first row. */
  private int[] targets = new int[1];

  private int[] firsts = new int[2];
  private int batches;
  private int writtenRows;

  GroupedRunWriter(PassContext context, RunContext runs, List<Type> types, int partitions) {
    this.context = context;
    this.types = types;
    this.partitions = partitions;
    buffer = new Rows(runs.memory(), types.size());
    room = runs.memory().reserve();
    vector = new long[types.size()][context.limits().vectorRows()];
    draft = context.storage().newDraft();
    writer = RunWriter.unordered(types, runs, draft::append).withoutStatistics();
  }

  /** Adds at most a vector of rows. */
  void add(int partition, long[][] rows, int first, int count) {
    if (batches == targets.length) {
      targets = Arrays.copyOf(targets, 2 * batches);
      firsts = Arrays.copyOf(firsts, 2 * batches + 1);
    }
    for (int column = 0; column < vector.length; column++) {
      System.arraycopy(rows[column], first, vector[column], 0, count);
    }
    buffer.append(vector, count);
    targets[batches++] = partition;
    firsts[batches] = buffer.size();
    if (isFull()) {
      writeSection();
    }
  }

  private boolean isFull() {
    RuntimeLimits limits = context.limits();
    long bytes = (long) buffer.size() * Math.max(1, types.size()) * Long.BYTES;
    return buffer.size() >= FEWEST_VECTORS * limits.vectorRows()
        && (bytes >= limits.sortBufferBytes() / SORTS_TO_SECTION
            || (buffer.bytes() > room.bytes() && !room.tryResize(buffer.bytes())));
  }

  /** What its rows take unpacked. */
  long bytes() {
    return ((long) writtenRows + buffer.size()) * types.size() * Long.BYTES;
  }

  private void writeSection() {
    int[] ends = new int[partitions];
    SelectionVectors.rank(targets, batches, ends);
    int[] order = new int[batches];
    for (int batch = 0; batch < batches; batch++) {
      order[targets[batch]] = batch;
    }
    int[] starts = new int[partitions + 1];
    for (int partition = 0, at = 0; partition < partitions; partition++) {
      starts[partition] = writtenRows;
      for (; at < ends[partition]; at++) {
        int count = firsts[order[at] + 1] - firsts[order[at]];
        buffer.read(firsts[order[at]], count, vector);
        writer.add(vector, count);
        writtenRows += count;
      }
    }
    starts[partitions] = writtenRows;
    sections.add(starts);
    batches = 0;
    buffer.truncate(0);
    if (buffer.bytes() > room.bytes()) {
      buffer.close();
    }
  }

  /** Keeps the file on this node, for as long as the table is open. */
  CompletableFuture<GroupedRun> finish(long table, int partition, int number) {
    if (batches > 0) {
      writeSection();
    }
    Part file = writer.finish().part(table, partition, TemporaryRuns.ordinal(number));
    // Equal files with equal sections are one edition, whoever wrote them.
    long edition =
        sections.stream()
            .flatMapToInt(Arrays::stream)
            .asLongStream()
            .reduce(Hashing.extend(file.bytes(), file.checksum()), Hashing::extend);
    return draft.keepLocally(file).thenApply(_ -> new GroupedRun(file, edition, sections));
  }

  @Override
  public void close() {
    writer.close();
    draft.close();
    buffer.close();
    room.close();
  }
}
