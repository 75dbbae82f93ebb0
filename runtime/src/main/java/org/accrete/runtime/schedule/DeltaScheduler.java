package org.accrete.runtime.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.runtime.exchange.Outbox;
import org.accrete.runtime.operator.ComputedValues;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.operator.HubDetector;
import org.accrete.runtime.operator.OperatorChain;
import org.accrete.runtime.operator.PlanFragment;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.state.FiringMarks;
import org.accrete.runtime.state.FiringQueue;
import org.accrete.runtime.state.FrontierStats;
import org.accrete.runtime.state.PendingCentres;
import org.accrete.runtime.state.PendingFacts;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what one worker fires next, and sees each firing through.
 *
 * <p>Parked rows go first, so that few more join them; then input, since facts derived from part of
 * it tend to be overtaken. Then the stores take turns, each in the partition that has its best
 * facts. A firing takes about as many facts as make one step's work, so facts with many
 * consequences are fired a few at a time, in good order. A scan that feeds no recursion takes turns
 * with all that, so that it fills the time in which a deep recursion waits for its hops.
 *
 * <p>Facts are stamped only when their firing ends, so a new epoch repeats all of it. A firing of
 * several facts that goes on and on is therefore given up, and they fire one at a time. The firing
 * of one fact leaves {@link FiringMarks}, from which it is resumed.
 */
public final class DeltaScheduler {
  /** In the shortest overdue times. Giving a firing up wastes it, and a mark costs very little. */
  private static final int GIVE_UP_AFTER = 4;

  private static final int MARK_AFTER = 2;

  /**
   * After an overdue firing, the facts of so many vectors fire one at a time. Otherwise one cheap
   * fact among slow ones would bring vectors back, each to be given up in turn.
   */
  private static final int VECTORS_FIRED_SINGLY = 16;

  /** Each append to a relation is an input. Beyond this many, idle ones keep no vectors. */
  private static final int MOST_INPUTS_KEPT = 64;

  private static final class SourceState {
    final int number;
    final List<PlanFragment> fragments;

    /** Made at the first firing, since most exchanges never park a row. */
    final List<OperatorChain> chains = new ArrayList<>();

    final long[][] facts;
    int limit = 1;

    @Nullable HotKeyDebouncer debouncer;

    SourceState(int number, List<PlanFragment> fragments, long[][] facts) {
      this.number = number;
      this.fragments = fragments;
      this.facts = facts;
    }
  }

  private static final class Firing {
    final SourceState source;
    final Partition partition;
    final int facts;
    int started;
    long work;
    OptionalLong heavySinceNanos = OptionalLong.empty();

    /** Whether its partition has a mark of it. */
    boolean marked;

    Firing(SourceState source, Partition partition, int facts) {
      this.source = source;
      this.partition = partition;
      this.facts = facts;
    }

    OperatorChain chain() {
      return source.chains.get(started - 1);
    }

    void startChain() {
      source.chains.get(started++).start(source.facts, facts, partition, pending());
    }

    /** Only for a firing of one fact. */
    FiringMarks.Firing name() {
      return new FiringMarks.Firing(
          source.number, OperatorChain.describe(source.chains, source.facts, pending()));
    }

    PendingFacts pending() {
      return partition.firingSources().get(source.number);
    }
  }

  private final List<Partition> partitions;
  private final Outbox outbox;
  private final Function<PlanFragment, OperatorChain> chainOf;
  private final int vectorRows;
  private final int firingRows;
  private final long overdueNanos;
  private final VectorBackoff backoff;
  private final LongSupplier clock;
  private final List<SourceState> parkedRows = new ArrayList<>();

  /** The one being read comes first. There is one for each append, so there may be thousands. */
  private final Deque<SourceState> inputs = new ArrayDeque<>();

  /** The same for scans beside a recursion, whose rows will not fire. */
  private final Deque<SourceState> sideScans = new ArrayDeque<>();

  private final List<SourceState> stores = new ArrayList<>();
  private final List<PendingCentres> centres = new ArrayList<>();
  private final List<FiringQueue> windowedQueues = new ArrayList<>();

  /** Holds the facts of the one firing that is under way, whichever source they are from. */
  private final List<long[]> vectors = new ArrayList<>();

  private int turn;
  private boolean storesGoFirst;
  private boolean sideScanGoesFirst;
  private @Nullable Firing firing;
  private long fired;

  public DeltaScheduler(
      FragmentedPlan fragmentedPlan,
      List<Partition> partitions,
      Outbox outbox,
      Function<PlanFragment, OperatorChain> chains,
      int vectorRows,
      int firingRows,
      long overdueNanos,
      VectorBackoff backoff,
      LongSupplier clock) {
    this.partitions = partitions;
    this.outbox = outbox;
    chainOf = chains;
    this.vectorRows = vectorRows;
    this.firingRows = firingRows;
    this.overdueNanos = overdueNanos;
    this.backoff = backoff;
    this.clock = clock;
    for (FragmentedPlan.FiringSource firingSource : fragmentedPlan.firingSources()) {
      Source source = firingSource.source();
      int number = parkedRows.size() + inputs.size() + sideScans.size() + stores.size();
      List<PlanFragment> started = firingSource.fragments();
      if (source instanceof Source.Fired parked && fragmentedPlan.isIntermediate(parked.store())) {
        parkedRows.addFirst(new SourceState(number, started, vectors(parked.bindings().size())));
      } else if (source instanceof Source.Fired fromStore) {
        List<Type> types = fragmentedPlan.plan().stores().get(fromStore.store()).readTypes();
        stores.add(new SourceState(number, started, vectors(types.size())));
        stores.getLast().debouncer =
            HubDetector.of(fragmentedPlan.plan(), firingSource, types, vectorRows)
                .map(detector -> new HotKeyDebouncer(detector, partitions.size(), clock))
                .orElse(null);
        if (fragmentedPlan.firesWithoutKeys(fromStore.store())) {
          partitions.forEach(each -> each.firingSources().get(number).leaveOutKeys());
        }
        if (ComputedValues.feed(fragmentedPlan.plan(), fromStore.store())) {
          queuesOf(number).forEach(windowedQueues::add);
        } else if (fragmentedPlan.isShallow()) {
          queuesOf(number).forEach(FiringQueue::orderByAge);
        }
      } else {
        int width = source.bindings().stream().mapToInt(Binding::column).max().orElse(-1) + 1;
        (isSideScan(firingSource, fragmentedPlan) ? sideScans : inputs)
            .add(new SourceState(number, started, vectors(width)));
        if (source instanceof Source.Centres) {
          partitions.forEach(
              each -> centres.add((PendingCentres) each.firingSources().get(number)));
        }
      }
    }
  }

  private static boolean isSideScan(FragmentedPlan.FiringSource source, FragmentedPlan plan) {
    return source.source() instanceof Source.Scan
        && plan.plan().recursive()
        && plan.plan().hasUniqueFixpoint()
        && source.fragments().getFirst().pipeline().steps().stream()
            .noneMatch(step -> step instanceof Step.Emit emit && plan.fires(emit.store()));
  }

  private Stream<FiringQueue> queuesOf(int source) {
    return partitions.stream()
        .map(partition -> partition.firingSources().get(source))
        .filter(FiringQueue.class::isInstance)
        .map(FiringQueue.class::cast);
  }

  private long[][] vectors(int width) {
    while (vectors.size() < width) {
      vectors.add(new long[vectorRows]);
    }
    return vectors.subList(0, width).toArray(long[][]::new);
  }

  /** Facts that are pending, or half fired. */
  public long pending() {
    long pending = firing == null ? 0 : 1;
    for (Partition partition : partitions) {
      pending += partition.pending();
    }
    for (SourceState store : stores) {
      pending += store.debouncer == null ? 0 : store.debouncer.waiting();
    }
    return pending;
  }

  /** The pending facts of those stores that have any that may fire now. */
  public long dueInStores() {
    return stores.stream()
        .flatMap(store -> partitions.stream().map(each -> each.firingSources().get(store.number)))
        .filter(PendingFacts::isDue)
        .mapToLong(PendingFacts::count)
        .sum();
  }

  /** See {@link FiringQueue#wastesNothing}. */
  public boolean wastesNothing() {
    return stores.stream()
        .flatMap(store -> queuesOf(store.number))
        .allMatch(FiringQueue::wastesNothing);
  }

  /** Moves the horizon of the stores that have one. */
  public FrontierStats setHorizon(long horizon) {
    return windowedQueues.stream()
        .map(each -> each.setHorizon(horizon))
        .reduce(FrontierStats.NONE, FrontierStats::plus);
  }

  /** As {@link PendingCentres#admit}, for all floods and partitions together. */
  public long admitCentres(boolean isShortOfWork) {
    return centres.stream().mapToLong(each -> each.admit(isShortOfWork)).sum();
  }

  /** See {@link FiringQueue#orderByAge}. */
  public void orderByAge() {
    windowedQueues.forEach(FiringQueue::orderByAge);
  }

  /** From now on input waits for the stores, which keeps their pending facts few. */
  public void fireStoresFirst() {
    storesGoFirst = true;
  }

  /** Facts fired in this epoch, and marks left. */
  public long fired() {
    return fired;
  }

  /**
   * Fires until the budget is spent, credit runs out or nothing is pending among the partitions
   * given; returns the work.
   */
  public int fireBest(int budgetRows, List<Partition> among) {
    int work = 0;
    while (work < budgetRows && outbox.hasCredit(0) && (firing != null || begin(among))) {
      int done = advance(budgetRows - work);
      if (done == 0) {
        break;
      }
      work += done;
    }
    return work;
  }

  private boolean begin(List<Partition> among) {
    for (SourceState parked : parkedRows) {
      if (begin(parked, among)) {
        return true;
      }
    }
    sideScanGoesFirst = !sideScanGoesFirst;
    return sideScanGoesFirst
        ? beginScan(sideScans, among) || beginInputOrStore(among)
        : beginInputOrStore(among) || beginScan(sideScans, among);
  }

  private boolean beginInputOrStore(List<Partition> among) {
    return storesGoFirst
        ? beginStore(among) || beginScan(inputs, among)
        : beginScan(inputs, among) || beginStore(among);
  }

  private boolean beginScan(Deque<SourceState> scans, List<Partition> among) {
    for (int tried = 0; tried < scans.size(); tried++) {
      if (begin(scans.getFirst(), among)) {
        return true;
      }
      SourceState idle = scans.removeFirst();
      scans.addLast(idle);
      if (inputs.size() + sideScans.size() > MOST_INPUTS_KEPT) {
        idle.chains.forEach(OperatorChain::release);
        idle.chains.clear();
      }
    }
    return false;
  }

  private boolean beginStore(List<Partition> among) {
    for (int tried = 0; tried < stores.size(); tried++) {
      turn = (turn + 1) % stores.size();
      if (begin(stores.get(turn), among)) {
        return true;
      }
    }
    return false;
  }

  private boolean begin(SourceState source, List<Partition> among) {
    HotKeyDebouncer debouncer = source.debouncer;
    if (debouncer != null) {
      debouncer.release();
    }
    Partition best = null;
    long bestPriority = 0;
    for (Partition partition : among) {
      PendingFacts pending = partition.firingSources().get(source.number);
      if (pending.isDue() && (best == null || pending.priority() < bestPriority)) {
        best = partition;
        bestPriority = pending.priority();
      }
    }
    if (best != null) {
      if (source.chains.isEmpty()) {
        source.fragments.stream().map(chainOf).forEach(source.chains::add);
      }
      PendingFacts pending = best.firingSources().get(source.number);
      int facts = pending.take(backoff.takesOne(source.number) ? 1 : source.limit, source.facts);
      if (debouncer != null && pending instanceof FiringQueue firingQueue) {
        facts = debouncer.deferHotKeys(best, firingQueue, source.facts, facts);
      }
      firing = new Firing(source, best, facts);
      resumeFromLastMark(firing);
    }
    return best != null;
  }

  private boolean isOverdue(Firing current) {
    if (current.work < 2L * firingRows) {
      return false;
    }
    long nowNanos = clock.getAsLong();
    current.heavySinceNanos = OptionalLong.of(current.heavySinceNanos.orElse(nowNanos));
    return nowNanos - current.heavySinceNanos.getAsLong()
        >= overdueNanos * (current.facts > 1 ? GIVE_UP_AFTER : MARK_AFTER);
  }

  private void saveOrGiveUp(Firing current) {
    backoff.begin(current.source.number, VECTORS_FIRED_SINGLY * vectorRows);
    if (current.facts > 1) {
      current.chain().abandon();
      current.pending().putBack();
      firing = null;
      return;
    }
    int fragment = current.started - 1;
    Optional<FiringMarks.Values> cursor = current.chain().cursor();
    if (fragment > 0 || cursor.isPresent()) {
      mark(current, fragment, cursor);
    }
    current.heavySinceNanos = OptionalLong.empty();
  }

  private void mark(Firing current, int fragment, Optional<FiringMarks.Values> cursor) {
    FiringMarks.Mark mark =
        new FiringMarks.Mark(current.name(), outbox.generation(), fragment, cursor);
    current.marked = true;
    fired += current.partition.firingMarks().add(mark) ? 1 : 0;
  }

  private void resumeFromLastMark(Firing current) {
    FiringMarks marks = current.partition.firingMarks();
    if (current.facts != 1 || marks.isEmpty()) {
      return;
    }
    marks
        .last(current.name())
        .ifPresent(mark -> {
          current.marked = true;
          current.started = Math.min(mark.fragment(), current.source.chains.size());
          mark.cursor()
              .ifPresent(cursor -> {
                current.startChain();
                current.chain().resume(cursor, outbox.generation());
              });
        });
  }

  /** Takes the firing through its source's chains, one after another. */
  private int advance(int budgetRows) {
    Firing current = firing;
    if (current == null) {
      return 0;
    }
    List<OperatorChain> chains = current.source.chains;
    if (current.started > 0 && !current.chain().isDone()) {
      outbox.restrictToRestored(current.pending().takenOnlyForRestored());
      int work = current.chain().run(outbox.generation(), budgetRows);
      outbox.restrictToRestored(false);
      current.work += work;
      if (work > 0 && !current.chain().isDone() && isOverdue(current)) {
        saveOrGiveUp(current);
      }

      return work;
    } else if (current.started < chains.size() && current.facts > 0) {
      current.startChain();
      return 1;
    }
    if (current.marked) {
      mark(current, FiringMarks.ENDED, Optional.empty());
    }
    int effort = current.pending().effort();
    current.pending().fired(outbox.generation());
    fired += current.facts;
    long fitting = (long) current.facts * firingRows / (current.work + 1);
    current.source.limit = Math.clamp(fitting, 1, Math.min(vectorRows, 8 * current.source.limit));
    firing = null;
    return Math.max(1, current.facts + effort);
  }
}
