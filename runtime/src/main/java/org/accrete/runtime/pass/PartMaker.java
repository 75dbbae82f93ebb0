package org.accrete.runtime.pass;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.output.ExternalSort;
import org.accrete.runtime.output.RunPublisher;
import org.accrete.runtime.output.SealCursor;
import org.accrete.runtime.port.DealtTask;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.state.CountTotals;
import org.accrete.runtime.state.ScratchBuffers;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that makes a part: it pulls its rows and sorts them, or merges the slices that earlier
 * tasks have sorted, and publishes the result. The part depends only on the set of rows, so
 * attempts may run side by side, and any that ends will do.
 */
final class PartMaker extends TaskAttempt {
  /** The share of an attempt's time that goes on pulling. */
  private static final double PULLING_SHARE = 0.8;

  /** The ordinals of a slice's files begin at a multiple of this, above those of the whole. */
  private static final int ORDINALS_EACH = 1024;

  private final List<Part> slices;
  private final Optional<Store> store;
  private final RowMerge merge;
  private final boolean addsCounts;
  private ExternalSort sort;
  private @Nullable CountTotals totals;
  private volatile PassStatus.@Nullable Made made;
  private @Nullable RowCursor sorted;
  private @Nullable SealCursor sealed;
  private @Nullable RunPublisher publisher;
  private long pulledRows;

  /**
   * If the rows are those of a stage's {@code store}, they are merged and sealed as it says. If it
   * {@link PassGraph#pullsCounts}, they are added up as they come. A slice's are not, since its
   * bytes would then depend on this node's memory.
   */
  PartMaker(
      Workshop workshop,
      PassOrder pass,
      DealtTask dealt,
      Optional<Store> store,
      boolean pullsCounts) {
    super(workshop, pass, dealt.task(), workshop.context().memory().ofAnalyst(pass.analyst()));
    this.store = store;
    slices = dealt.slices();
    addsCounts = pullsCounts && pass.slices() == 1;
    merge =
        switch (store.map(Store::merge).orElse(Store.Merge.SET)) {
          case MIN -> RowMerge.MIN;
          case MAX -> RowMerge.MAX;
          default -> RowMerge.SET;
        };
    sort = new ExternalSort(pass.schema(), runs);
  }

  @Override
  Optional<PassStatus.Made> made() {
    return Optional.ofNullable(made);
  }

  @Override
  boolean isBusy() {
    return sorted != null;
  }

  @Override
  int work() {
    if (sorted != null) {
      return write(sorted);
    } else if (task.slice() == pass().slices()) {
      beginMerging();
      return 0;
    }
    int rows = addsCounts ? pullCounts() : pull(this::addToSort, PULLING_SHARE);
    if (hasPulledAll()) {
      noteWriting(PULLING_SHARE);
      beginWriting(sort.sorted(merge));
    }
    return rows;
  }

  private void addToSort(long[][] columns, int count) {
    sort.add(columns, count, merge);
    pulledRows += count;
  }

  /** A count must come once, so it begins again if it has had two editions of any range. */
  private int pullCounts() {
    if (totals == null) {
      ScratchBuffers scratch =
          new ScratchBuffers(runs.memory(), runs.symbols(), context.limits().vectorRows());
      totals = new CountTotals(pass().schema().width() - 2, scratch, this::addToSort);
    }
    int rows = pull(totals, PULLING_SHARE);
    if (pullsAfreshIfRepeated()) {
      free();
      sort = new ExternalSort(pass().schema(), runs);
      pulledRows = 0;
    } else if (hasPulledAll()) {
      totals.flush();
    }
    return rows;
  }

  /** Asking for a slice that this node lacks has it fetched. */
  private void beginMerging() {
    List<TableFile> files =
        slices.stream()
            .flatMap(slice ->
                context
                    .storage()
                    .open(slice)
                    .map(bytes -> context.open(slice, bytes, runs.symbols()))
                    .stream())
            .toList();
    if (files.size() < slices.size()) {
      noteStarved();
      return;
    }
    pulledRows = slices.stream().mapToLong(Part::rows).sum();
    noteWriting(0);
    beginWriting(files.isEmpty() ? sort.sorted(merge) : RunMerger.merge(files, merge, runs));
  }

  private boolean makesASlice() {
    return pass().slices() > 1 && task.slice() < pass().slices();
  }

  private void beginWriting(RowCursor rows) {
    Optional<Store> sealing =
        store.filter(each -> !makesASlice() && !each.seal().orElseThrow().onlyMerges());
    RunSchema schema = pass().schema();
    publisher =
        new RunPublisher(
            context.storage(),
            sealing.map(each -> new RunSchema(each.sealedTypes(), schema.key())).orElse(schema),
            runs,
            task.table(),
            task.partition(),
            makesASlice() ? (task.slice() + 1) * ORDINALS_EACH : 0,
            sealing.isEmpty() && merge == RowMerge.SET ? slices : List.of());
    if (sealing.flatMap(Store::seal).flatMap(Seal::window).isPresent()) {
      publisher.keepOrder();
    }
    sealed = sealing.map(each -> new SealCursor(each, rows, task.partition(), runs)).orElse(null);
    sorted = sealed == null ? rows : sealed;
  }

  private int write(RowCursor rows) {
    RunPublisher out = requireNonNull(publisher);
    int count = out.write(rows, context.limits().stepRows());
    double left = Math.min(1, (double) rows.remaining() / Math.max(1, pulledRows));
    noteWriting(1 - (slices.isEmpty() ? 1 - PULLING_SHARE : 1) * left);
    if (count == 0) {
      CompletableFuture<?> durable = out.finish();
      PassStatus.Made written = new PassStatus.Made(task, out.parts(), share(out.statistics()));
      finish(durable, () -> made = written);
    }
    return count;
  }

  /** What the part adds to its table's statistics. */
  private Statistics share(Statistics whole) {
    PassOrder pass = pass();
    boolean everywhere = pass.route() instanceof Route.Everywhere;
    if (makesASlice() || (everywhere && task.partition() > 0)) {
      return Statistics.EMPTY;
    }
    // Twice its share of the table's sample is nearly always all that the table takes from it.
    double share = Math.max(1.0 / pass.partitions(), pulledRows / (pass.inputRows() + 1.0));
    return whole.withSampleOf((long) ((everywhere ? 1 : 2 * share) * pass.sampleBytes()));
  }

  @Override
  void free() {
    sorted = null;
    if (publisher != null) {
      publisher.close();
      publisher = null;
    }
    if (sealed != null) {
      sealed.close();
      sealed = null;
    }
    if (totals != null) {
      totals.close();
      totals = null;
    }
    sort.close();
  }
}
