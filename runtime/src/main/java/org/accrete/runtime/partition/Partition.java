package org.accrete.runtime.partition;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.KeyedProbe;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Store;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.components.BestSeeds;
import org.accrete.runtime.components.BroadcastTables;
import org.accrete.runtime.components.CellScan;
import org.accrete.runtime.components.ContactScan;
import org.accrete.runtime.operator.Accumulation;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.operator.PartitionContext;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.state.Arrangement;
import org.accrete.runtime.state.Backlog;
import org.accrete.runtime.state.Checkpointed;
import org.accrete.runtime.state.FactSource;
import org.accrete.runtime.state.FiringMarks;
import org.accrete.runtime.state.FirstValueStore;
import org.accrete.runtime.state.HeavyHitterSketch;
import org.accrete.runtime.state.IndexKeys;
import org.accrete.runtime.state.PendingCentres;
import org.accrete.runtime.state.PendingFacts;
import org.accrete.runtime.state.ScratchBuffers;
import org.accrete.runtime.state.SequentialPending;
import org.accrete.runtime.state.SlicePositions;
import org.accrete.runtime.state.SpillingStore;
import org.accrete.runtime.state.StoreIndex;
import org.accrete.runtime.state.StoreState;

/**
 * One partition of one stage: its facts, which of them are pending, and what it covers.
 *
 * <p>Invariant: if a fact anywhere is stamped no later than {@code covers}, then each of its
 * consequences that belongs here is here, in a store or a {@link Backlog}. It holds for any state
 * that the partition was ever in, live or restored, provided that a state which has missed some
 * rewinds claims no more than the earliest of their points. So an old or empty state costs time,
 * and never an answer.
 */
public final class Partition implements PartitionContext, AutoCloseable {
  /** The rewinds that it has yet to undergo, taken as one. */
  private record Missed(int point, int ahead) {}

  private final int number;
  private final Map<Long, List<TableFile>> inputs;
  private final Optional<BroadcastTables> broadcast;
  private final List<StoreState> stores = new ArrayList<>();

  private final List<Arrangement> arrangements = new ArrayList<>();
  private final List<SpillingStore> spillingStores = new ArrayList<>();
  private final PartitionBacklogs backlogs;
  private final List<List<StoreIndex>> indexes = new ArrayList<>();
  private final List<Optional<HeavyHitterSketch>> sketches = new ArrayList<>();
  private final List<PendingFacts> firingSources = new ArrayList<>();
  private final Map<Integer, SlicePositions> slicePositions = new TreeMap<>();
  private final FiringMarks firingMarks;
  private final Set<EvaluationError> errors = new LinkedHashSet<>();
  private final Set<Hub> reportedHubs = new LinkedHashSet<>();
  private final List<NativeArray> arrays = new ArrayList<>();
  private final Memory memory;
  private final LongConsumer onNewSymbols;
  private final ProbedTables probedTables;
  private final boolean uniqueFixpoint;
  private PartitionState state = PartitionState.RESTORING;
  private int attempt;
  private int covers = Rewind.NOTHING;
  private int checkpointedEverywhere = Rewind.NOTHING;
  private int discardedUpTo = Rewind.NOTHING;
  private int frozenAt = Rewind.NOTHING;

  /** An empty partition, with all its input pending. Its backlogs have a memory of their own. */
  public Partition(
      int number,
      FragmentedPlan fragmentedPlan,
      Map<Long, List<TableFile>> inputs,
      ScratchBuffers scratch,
      Memory backlogMemory,
      SymbolDictionary symbols) {
    this(
        number, fragmentedPlan, inputs, Optional.empty(), scratch, backlogMemory, symbols, _ -> {});
  }

  /**
   * The same for a plan that reads cells. It releases the {@code broadcast} tables when it is
   * closed.
   */
  public Partition(
      int number,
      FragmentedPlan fragmentedPlan,
      Map<Long, List<TableFile>> inputs,
      Optional<BroadcastTables> broadcast,
      ScratchBuffers scratch,
      Memory backlogMemory,
      SymbolDictionary symbols,
      LongConsumer onNewSymbols) {
    this.number = number;
    this.onNewSymbols = onNewSymbols;
    this.broadcast = broadcast;
    this.inputs = inputs;
    memory = scratch.memory;
    probedTables = new ProbedTables(memory.pager(), this::parts);
    uniqueFixpoint = fragmentedPlan.plan().hasUniqueFixpoint();
    for (Store store : fragmentedPlan.plan().stores()) {
      Optional<IndexKeys> index = fragmentedPlan.keyedProbe(stores.size()).flatMap(this::indexKeys);
      int next = stores.size() + 1;
      StoreState state =
          store.merge() == Store.Merge.FIRST
              ? new FirstValueStore(
                  store.types(), index, (pairs, count) -> merge(next, pairs, count), scratch)
              : StoreState.of(store, fragmentedPlan.fires(stores.size()), index, scratch);
      sketches.add(
          HeavyHitterSketch.of(store, fragmentedPlan.fires(stores.size()), scratch.vectorRows()));
      stores.add(state);
      index.ifPresent(_ -> state.enableImages(store));
      if (state instanceof Arrangement arrangement) {
        arrangements.add(arrangement);
      } else if (state instanceof SpillingStore spilling) {
        spillingStores.add(spilling);
      }
      indexes.add(
          store.lookups().stream()
              .map(columns -> new StoreIndex((Rows) state.facts(), columns, scratch))
              .toList());
    }
    backlogs = new PartitionBacklogs(fragmentedPlan, backlogMemory, scratch);
    firingMarks = new FiringMarks(scratch);
    for (FragmentedPlan.FiringSource firingSource : fragmentedPlan.firingSources()) {
      firingSources.add(
          switch (firingSource.source()) {
            case Source.Fired(int store, _) when store < stores.size() ->
                stores.get(store).pending();
            case Source.Centres centres ->
                new PendingCentres(
                    (FirstValueStore) stores.get(centres.store()),
                    number,
                    centres.size(),
                    () -> attempt);
            default -> new SequentialPending(factSource(firingSource, fragmentedPlan, symbols));
          });
    }
    for (Accumulation accumulation : fragmentedPlan.accumulations()) {
      SlicePositions positions = new SlicePositions(index(accumulation.table().id()).rows());
      slicePositions.put(accumulation.number(), positions);
      firingSources.add(positions.pending());
    }
  }

  private Optional<IndexKeys> indexKeys(KeyedProbe probe) {
    return Optional.of(index(probe.table().id()))
        .filter(index -> !index.runs().isEmpty() && index.hasOrdinals())
        .map(index -> new IndexKeys(index, probe));
  }

  private FactSource factSource(
      FragmentedPlan.FiringSource source, FragmentedPlan plan, SymbolDictionary symbols) {
    return switch (source.source()) {
      case Source.Scan scan ->
          new TableScan(
              scan,
              source.deferred(),
              ScanBounds.of(
                  scan.bindings(),
                  source.fragments().getFirst().steps(),
                  plan.channels(),
                  parts(scan.table())),
              parts(scan.table()));
      case Source.Literal literal when number == 0 ->
          new LiteralRows(RowBlock.decode(literal.block(), symbols));
      case Source.Literal _ -> new LiteralRows(new RowBlock(List.of(), new long[0][], 0, symbols));
      case Source.Cells cells when cells.hasLabels() ->
          throw new IllegalArgumentException("labelled cells can only be streamed");
      case Source.Cells cells -> scan(cells);
      case Source.Contacts contacts ->
          new ContactScan(contacts, this::parts, broadcast.orElseThrow());
      case Source.Centres _ -> throw new IllegalArgumentException("centres have no fixed rows");
      case Source.Fired exchange -> backlogs.byChannel().get(exchange.store());
    };
  }

  public CellScan scan(Source.Cells source) {
    return new CellScan(source, this::parts, broadcast.orElseThrow());
  }

  @Override
  public BestSeeds bestSeeds(Relabelling relabelling) {
    return broadcast.orElseThrow().bestSeeds(relabelling);
  }

  @Override
  public int number() {
    return number;
  }

  public List<StoreState> stores() {
    return stores;
  }

  /** Merges rows into a store. The partition must not be {@linkplain #isFrozen frozen}. */
  public void merge(int store, long[][] columns, int count) {
    frozenAt = Rewind.NOTHING;
    sketches.get(store).ifPresent(sketch -> sketch.merging(columns, count));
    stores.get(store).merge(columns, count);
  }

  /** As {@link Arrangement#makeRoom}, for all its stores. */
  public boolean makeRoom() {
    boolean hasRoom = true;
    for (Arrangement arrangement : arrangements) {
      hasRoom &= arrangement.makeRoom();
    }
    return hasRoom;
  }

  public List<SpillingStore> spillingStores() {
    return spillingStores;
  }

  /** Whether all its stores stay small, however many facts they have. */
  public boolean flushesAllFacts() {
    return arrangements.size()
            + spillingStores.stream().filter(SpillingStore::flushesAllFacts).count()
        == stores.size();
  }

  /** What its stores have written as runs. */
  public long runBytes() {
    return arrangements.stream().mapToLong(Arrangement::bytesOnDisk).sum()
        + spillingStores.stream().mapToLong(SpillingStore::bytesOnDisk).sum();
  }

  public PartitionBacklogs backlogs() {
    return backlogs;
  }

  /** Merges about so many of the rows that wait for the stores, and says how many. */
  public int mergeBacklog(int budgetRows) {
    return isFrozen() ? 0 : backlogs.mergeInto(this::merge, budgetRows);
  }

  /** The facts that wait to be fired. */
  public long pending() {
    long pending = 0;
    for (PendingFacts source : firingSources) {
      pending += source.count();
    }
    for (SpillingStore store : spillingStores) {
      pending += store.unscanned();
    }
    return pending;
  }

  /** What is pending at each of the plan's firing sources. */
  public List<PendingFacts> firingSources() {
    return firingSources;
  }

  /** What is pending of the scan that accumulates for a store. */
  public SlicePositions slicePositions(int store) {
    return Objects.requireNonNull(slicePositions.get(store));
  }

  /** Asks for the stage to be planned again with this hub in mind. */
  public void report(Hub hub) {
    reportedHubs.add(hub);
  }

  public FiringMarks firingMarks() {
    return firingMarks;
  }

  /** Those that count if the stage is at its fixpoint. */
  public Set<EvaluationError> errors() {
    Set<EvaluationError> all = new LinkedHashSet<>(errors);
    stores.forEach(store -> store.unfinished().ifPresent(all::add));
    return all;
  }

  @Override
  public RunList index(long table) {
    return probedTables.index(table);
  }

  @Override
  public StoreIndex lookup(int store, int lookup) {
    return indexes.get(store).get(lookup);
  }

  @Override
  public Optional<HeavyHitterSketch> heavyHitters(int store) {
    return sketches.get(store);
  }

  /** The keys of its stores that have at least this much work, and are not sliced. */
  public Stream<Hub> hubs(long leastWork) {
    return Stream.concat(
        reportedHubs.stream(),
        sketches.stream().flatMap(Optional::stream).flatMap(each -> each.hubs(leastWork).stream()));
  }

  @Override
  public NativeArray newWorkArray() {
    arrays.add(new NativeArray(memory));
    return arrays.getLast();
  }

  @Override
  public void record(EvaluationError error) {
    errors.add(error);
  }

  @Override
  public void chargeSymbols(long bytes) {
    onNewSymbols.accept(bytes);
  }

  public int covers() {
    return covers;
  }

  /** Every batch of this generation and those before it has been merged, everywhere. */
  public void drained(int generation) {
    covers = Math.max(covers, generation);
  }

  public PartitionState state() {
    return state;
  }

  /**
   * If the stage has only one fixpoint, a partition that has reached it covers everything.
   * Otherwise a partition that is lost now may head for another fixpoint and send this one new
   * rows, so this one goes on covering only what has drained.
   */
  public void moveTo(PartitionState next) {
    if (!state.mayBecome(next)) {
      throw new IllegalStateException("a partition cannot go from " + state + " to " + next);
    }
    state = next;
    if (next == PartitionState.AT_FIXPOINT) {
      stores.forEach(StoreState::freeze);
      frozenAt = frozenAt == Rewind.NOTHING ? covers : frozenAt;
    }
    if (next == PartitionState.AT_FIXPOINT && uniqueFixpoint) {
      drained(Generation.EVERYTHING);
    }
  }

  /**
   * Names what its stores hold, if that was a fixpoint: by the generation in which they were first
   * frozen like this. An epoch has one fixpoint and one owner, so equal names mean equal rows.
   */
  public int frozenAt() {
    return uniqueFixpoint ? Generation.EVERYTHING : frozenAt;
  }

  /** For a restore, which changes the stores without merging. */
  public void setFrozenAt(int generation) {
    frozenAt = generation;
  }

  /** Whether its stores must not change, so that new rows wait in its backlogs. */
  public boolean isFrozen() {
    return state == PartitionState.AT_FIXPOINT || state == PartitionState.SEALING;
  }

  /** Whether the partition is known to hold its part of the fixpoint, and so needs nothing more. */
  public boolean isFinished() {
    return covers == Generation.EVERYTHING;
  }

  /** What the partition may claim to cover, given every rewind that has been committed. */
  public int covers(List<Rewind> rewinds) {
    return isFinished() ? covers : Math.min(covers, earliestMissedRewind(rewinds));
  }

  /** Neither a crash nor a power cut can now rewind past this generation. */
  public void allHaveCheckpointed(int generation) {
    checkpointedEverywhere = Math.max(checkpointedEverywhere, generation);
    firingMarks.forgetEnded(generation);
  }

  /**
   * Drops the backlogs' rows that were fired before every partition's checkpoint. A rewind to an
   * earlier point would need them again, and so must go back to the start, which has them sent
   * again.
   */
  public void discardFiredRows() {
    discardRowsFiredUpTo(checkpointedEverywhere);
  }

  /** The same for any generation that has drained. */
  public void discardRowsFiredUpTo(int generation) {
    for (SequentialPending cursor : cursors()) {
      discardedUpTo = Math.max(discardedUpTo, cursor.discardFired(generation));
    }
  }

  /** The earliest point, other than the start, that the next rewind may have. */
  public int earliestRewind(List<Rewind> rewinds) {
    int missed = earliestMissedRewind(rewinds);
    return missed > Rewind.NOTHING && missed < discardedUpTo
        ? Generation.EVERYTHING
        : discardedUpTo;
  }

  /** Undergoes the rewinds that it has missed, and says how many stamps and marks that undoes. */
  public long rewind(List<Rewind> rewinds) {
    Missed missed = missed(rewinds);
    int point = missed.point();
    covers = covers(rewinds);
    attempt = rewinds.size() - 1;
    return firingMarks.rewind(point)
        + spillingStores.stream().mapToLong(store -> store.rewindRuns(point)).sum()
        + firingSources.stream().mapToLong(source -> source.rewind(point, missed.ahead())).sum();
  }

  /**
   * Does about so much of the work of {@link #rewind}, in facts, and says how much of that budget
   * is left. That only makes facts pending, which is sound whatever happens next.
   */
  public int prepareRewind(List<Rewind> rewinds, int budget) {
    Missed missed = missed(rewinds);
    int left = budget;
    for (PendingFacts source : firingSources) {
      left = source.prepareRewind(missed.point(), missed.ahead(), left);
    }
    return left;
  }

  private Missed missed(List<Rewind> rewinds) {
    int point = earliestMissedRewind(rewinds);
    int earlier = earliestMissedRewind(rewinds.subList(0, rewinds.size() - 1));
    return new Missed(point, Math.max(point, Math.min(earlier, rewinds.getLast().ahead())));
  }

  /** Whether undergoing those rewinds would go through all the facts of some store. */
  public boolean rewindScansFacts(List<Rewind> rewinds) {
    return firingSources.stream()
        .anyMatch(source -> source.rewindScansFacts(earliestMissedRewind(rewinds)));
  }

  /** Puts restored facts that are pending in order now, which otherwise the rewind would do. */
  public void requeue() {
    firingSources.stream()
        .filter(source -> source.rewindScansFacts(Generation.EVERYTHING))
        .forEach(source -> source.rewind(Generation.EVERYTHING, Generation.EVERYTHING));
  }

  private int earliestMissedRewind(List<Rewind> rewinds) {
    return rewinds.stream()
        .skip(attempt + 1L)
        .mapToInt(Rewind::point)
        .min()
        .orElse(Generation.EVERYTHING);
  }

  /**
   * All that a checkpoint saves, in order. Backlogs come first, since a row that leaves one unsaved
   * must be saved by its store.
   */
  public List<Checkpointed> checkpointed() {
    return Stream.of(backlogs.byChannel(), stores, List.of(firingMarks.symbols()))
        .<Checkpointed>flatMap(List::stream)
        .toList();
  }

  /** Whether most of the rows in its checkpoint have been merged, and would be restored in vain. */
  public boolean hasOutlivedCheckpoint() {
    long kept =
        stores.stream().mapToLong(store -> store.facts().size()).sum() + backlogs.waitingRows();
    return backlogs.mergedSinceSaved().stream().mapToLong(Long::longValue).sum() > 2 * kept;
  }

  public CheckpointMetadata metadata() {
    return new CheckpointMetadata(
        attempt,
        covers,
        checkpointedEverywhere,
        discardedUpTo,
        new LinkedHashSet<>(errors),
        Stream.concat(
                cursors().stream().map(SequentialPending::marks),
                slicePositions.values().stream().map(SlicePositions::beginnings))
            .toList(),
        backlogs.mergedSinceSaved(),
        firingMarks.save());
  }

  public void restore(CheckpointMetadata metadata) {
    attempt = metadata.attempt();
    covers = metadata.covers();
    checkpointedEverywhere = metadata.checkpointedEverywhere();
    discardedUpTo = metadata.discardedUpTo();
    errors.addAll(metadata.errors());
    for (SpillingStore store : spillingStores) {
      PendingFacts before = store.pending();
      store.completeRestoredCheckpoint();
      Collections.replaceAll(firingSources, before, store.pending());
    }
    List<SequentialPending> cursors = cursors();
    for (int i = 0; i < cursors.size(); i++) {
      cursors.get(i).restore(metadata.marks().get(i));
    }
    int next = cursors.size();
    for (SlicePositions positions : slicePositions.values()) {
      positions.restoreBeginnings(metadata.marks().get(next++));
    }
    backlogs.discardMerged(metadata.merged());
    firingMarks.restore(metadata.firingMarks());
  }

  /** After each step of a restore, or else the first lookup would index all the facts. */
  public void indexNewFacts() {
    indexes.forEach(each -> each.forEach(StoreIndex::catchUp));
  }

  /** The size of the facts and backlogs alone. */
  public long factBytes() {
    return stores.stream().mapToLong(store -> store.facts().bytes()).sum() + backlogs.bytes();
  }

  private List<SequentialPending> cursors() {
    return firingSources.stream()
        .filter(SequentialPending.class::isInstance)
        .map(SequentialPending.class::cast)
        .toList();
  }

  private List<TableFile> parts(long table) {
    List<TableFile> parts = inputs.get(table);
    if (parts == null) {
      throw new IllegalStateException("table " + table + " is not among the stage's inputs");
    }
    return parts;
  }

  @Override
  public void close() {
    arrays.forEach(NativeArray::close);
    stores.forEach(StoreState::close);
    firingMarks.close();
    backlogs.close();
    probedTables.close();
    broadcast.ifPresent(BroadcastTables::release);
    indexes.forEach(each -> each.forEach(StoreIndex::close));
  }
}
