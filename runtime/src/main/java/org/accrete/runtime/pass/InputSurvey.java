package org.accrete.runtime.pass;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Route;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.exchange.Partitioner;
import org.accrete.runtime.output.ExternalSort;
import org.accrete.runtime.output.SpillableSymbols;
import org.accrete.runtime.port.PassOrder;
import org.jspecify.annotations.Nullable;

/**
 * Finds each partition's range in one input, in bounded steps.
 *
 * <p>Most inputs are in the order of their keys' partitions, and are served where they lie. Rows
 * that belong elsewhere than they lie are <i>strays</i>: a hub's, or all of them if the input is in
 * another order. Those are sorted by partition into a second file. The outcome depends only on the
 * input and the layout, so every holder numbers a range alike.
 */
final class InputSurvey {
  /** Hashing so many keys takes about as long as sending or sorting one row. */
  private static final int KEYS_FOR_A_ROW = 8;

  /** The ranges in the input, and then those in the file of its strays. Either may be left out. */
  final CompletableFuture<List<Ranges>> outcome = new CompletableFuture<>();

  private final PassContext context;
  private final PassOrder pass;
  private final int input;
  private final Part part;
  private final MemorySegment bytes;
  private final SpillableSymbols symbols;
  private final RunContext runs;
  private final int width;
  private final Partitioner byKey;
  private final Partitioner byRoute;

  /** The last column takes each stray's partition. */
  private final long[][] vector;

  private final int[] homes;
  private final int[] targets;
  private final int[] chosen;
  private final List<Ranges> found = new ArrayList<>();

  private @Nullable TableFile file;
  private @Nullable ExternalSort strays;
  private @Nullable RowCursor sorted;
  private @Nullable PartDraft draft;
  private @Nullable RunWriter writer;
  private Ranges ranges;
  private boolean allStray;
  private boolean ended;
  private int next;

  InputSurvey(PassContext context, PassOrder pass, int input, MemorySegment bytes) {
    this.context = context;
    this.pass = pass;
    this.input = input;
    this.bytes = bytes;
    part = pass.inputs().get(input).part();
    symbols = new SpillableSymbols(context.memory(), context.heap(), context.workers());
    runs =
        new RunContext(
            context.memory().ofAnalyst(pass.analyst()), symbols.dictionary(), context.runLimits());
    List<Type> types = pass.schema().types();
    width = types.size();
    int rows =
        Math.clamp(part.rows(), 1, Math.min(RowList.BLOCK_ROWS, context.limits().stepRows()));
    byKey = new Partitioner(types, new Route.Hashed(pass.schema().key()), pass.partitions(), rows);
    byRoute = new Partitioner(types, pass.route(), pass.partitions(), rows);
    vector = new long[width + 1][rows];
    homes = new int[rows];
    targets = new int[rows];
    chosen = new int[rows];
    ranges = new Ranges(part);
  }

  boolean hasEnded() {
    return ended;
  }

  int step() {
    int rows = 0;
    while (!ended && rows < context.limits().stepRows()) {
      rows += sorted == null ? scan() : write(sorted);
    }
    return rows;
  }

  void fail(RuntimeException failure) {
    close();
    outcome.completeExceptionally(failure);
  }

  private int scan() {
    file = file == null ? context.open(part, bytes, symbols.dictionary()) : file;
    int count = Math.min(homes.length, file.rows() - next);
    if (count == 0) {
      endScan();
      return 0;
    }
    boolean mayStray = allStray || pass.route() instanceof Route.Sliced;
    for (int column = 0; column < width; column++) {
      if (mayStray || pass.schema().key().contains(column)) {
        file.read(column, next, count, vector[column]);
      }
    }
    next += count;
    if (!allStray) {
      byKey.route(vector, count, 0, homes);
      for (int i = 0; i < count; i++) {
        ranges.add(homes[i]);
      }
    }
    if (!ranges.rises()) {
      startAgainWithAllStray();
    } else if (mayStray) {
      collectStrays(count);
    }
    return mayStray ? count : Math.ceilDiv(count, KEYS_FOR_A_ROW);
  }

  private void startAgainWithAllStray() {
    closeStrays();
    allStray = true;
    Arrays.fill(homes, -1);
    ranges = new Ranges(part);
    next = 0;
  }

  private void collectStrays(int count) {
    byRoute.route(vector, count, 0, targets);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      vector[width][i] = targets[i];
      chosen[kept] = i;
      kept += targets[i] == homes[i] ? 0 : 1;
    }
    if (kept > 0) {
      for (long[] column : vector) {
        SelectionVectors.compact(column, 0, chosen, kept);
      }
      strays = strays == null ? new ExternalSort(schemaOfStrays(), runs) : strays;
      strays.add(vector, kept, RowMerge.SET);
    }
  }

  private RunSchema schemaOfStrays() {
    return new RunSchema(
        IntStream.rangeClosed(0, width)
            .mapToObj(column -> column < width ? pass.schema().types().get(column) : Type.NUMBER)
            .toList(),
        List.of(width));
  }

  private void endScan() {
    if (!allStray) {
      found.add(ranges.finishedIn(part));
    }
    if (strays == null) {
      close();
      outcome.complete(found);
      return;
    }
    ranges = new Ranges(part);
    sorted = strays.sorted(RowMerge.SET);
    draft = context.storage().newDraft();
    writer = RunWriter.unordered(pass.schema().types(), runs, draft::append).withoutStatistics();
  }

  private int write(RowCursor rows) {
    int count = rows.fill(vector, 0, homes.length);
    for (int i = 0; i < count; i++) {
      ranges.add((int) vector[width][i]);
    }
    if (count > 0) {
      requireNonNull(writer).add(Arrays.copyOf(vector, width), count);
      return count;
    }
    Part written =
        requireNonNull(writer)
            .finish()
            .part(pass.table(), part.partition(), TemporaryRuns.ordinal(input));
    found.add(ranges.finishedIn(written));
    CompletableFuture<?> kept = requireNonNull(draft).keepLocally(written);
    close();
    var _ =
        kept.whenComplete((_, failure) -> {
          if (failure == null) {
            outcome.complete(found);
          } else {
            outcome.completeExceptionally(failure);
          }
        });
    return 0;
  }

  private void closeStrays() {
    if (strays != null) {
      strays.close();
      strays = null;
    }
  }

  private void close() {
    ended = true;
    if (writer != null) {
      writer.close();
      writer = null;
    }
    if (draft != null) {
      draft.close();
      draft = null;
    }
    closeStrays();
    symbols.close();
  }
}
