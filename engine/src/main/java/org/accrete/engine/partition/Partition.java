package org.accrete.engine.partition;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.Rows;
import org.accrete.base.memory.Span;
import org.accrete.base.table.TableFile;
import org.accrete.engine.exchange.Batch;
import org.accrete.engine.exchange.Channel;
import org.accrete.engine.pipeline.Blueprint;
import org.accrete.engine.pipeline.Site;
import org.accrete.engine.port.Rewind;
import org.accrete.engine.store.Backlog;
import org.accrete.engine.store.Checkpointed;
import org.accrete.engine.store.Cursor;
import org.accrete.engine.store.Feed;
import org.accrete.engine.store.Forest;
import org.accrete.engine.store.HubWatch;
import org.accrete.engine.store.LinkStore;
import org.accrete.engine.store.Lookup;
import org.accrete.engine.store.Pending;
import org.accrete.engine.store.Scratch;
import org.accrete.engine.store.StoreState;
import org.accrete.language.plan.Fault;
import org.accrete.language.plan.Hub;
import org.accrete.language.plan.Source;
import org.accrete.language.plan.Store;
import org.jspecify.annotations.Nullable;

/**
 * One partition of one stage: its facts, which of them are pending, and what it covers.
 *
 * <p>Invariant: if a fact anywhere is stamped no later than {@code covers}, then each of its
 * consequences that belongs here is here, in a store or a {@link Backlog}. It holds for any state
 * that the partition was ever in, live or restored, provided that a state which has missed some
 * rewinds claims no more than the earliest of their points. So an old or empty state costs time,
 * and never an answer.
 */
public final class Partition implements Site, AutoCloseable {
  private final int number;
  private final Map<Long, List<TableFile>> inputs;
  private final List<StoreState> stores = new ArrayList<>();

  /** By channel: for the stores, and then for the exchanges and sidings. */
  private final List<Backlog> backlogs = new ArrayList<>();

  private final List<List<Lookup>> lookups = new ArrayList<>();
  private final List<Optional<HubWatch>> watches = new ArrayList<>();
  private final List<Pending> origins = new ArrayList<>();
  private final List<Forest> forests = new ArrayList<>();
  private final Set<Fault> faults = new LinkedHashSet<>();
  private final List<Span> spans = new ArrayList<>();
  private final Memory memory;
  private boolean sealing;
  private int attempt;
  private int covers = Rewind.NOTHING;

  /** An empty partition, with all its input pending. Its backlogs have a memory of their own. */
  public Partition(
      int number,
      Blueprint blueprint,
      Map<Long, List<TableFile>> inputs,
      Scratch scratch,
      Memory backlogMemory,
      Symbols symbols) {
    this.number = number;
    this.inputs = inputs;
    memory = scratch.memory;
    for (Store store : blueprint.plan().stores()) {
      StoreState state = StoreState.of(store, blueprint.fires(stores.size()), scratch);
      watches.add(HubWatch.of(store, blueprint.fires(stores.size()), scratch.vectorRows()));
      stores.add(state);
      lookups.add(
          store.lookups().stream()
              .map(columns -> new Lookup((Rows) state.facts(), store.readTypes(), columns, scratch))
              .toList());
    }
    for (Channel channel : blueprint.channels()) {
      backlogs.add(new Backlog(channel.types(), backlogMemory, scratch));
    }
    for (Blueprint.Origin origin : blueprint.origins()) {
      origins.add(
          origin.source() instanceof Source.Fired fired && !blueprint.parksRows(fired.store())
              ? stores.get(fired.store()).pending()
              : new Cursor(feed(origin.source(), scratch, symbols)));
    }
  }

  private Feed feed(Source source, Scratch scratch, Symbols symbols) {
    return switch (source) {
      case Source.Scan scan -> new Scan(scan, parts(scan.table()));
      case Source.Literal literal when number == 0 ->
          new LiteralRows(RowBlock.decode(literal.block(), symbols));
      case Source.Literal _ -> new LiteralRows(new RowBlock(List.of(), new long[0][], 0, symbols));
      case Source.Forest forest -> {
        List<Feed> links =
            forest.links().stream().map(each -> feed(each, scratch, symbols)).toList();
        forests.add(new Forest(forest, links, scratch));
        yield forests.getLast();
      }
      case Source.Fired parked -> backlogs.get(parked.store());
    };
  }

  @Override
  public int number() {
    return number;
  }

  public List<StoreState> stores() {
    return stores;
  }

  /** Merges rows into a store, unless it has them all already. */
  public void merge(int store, long[][] columns, int count) {
    if (accepts(store)) {
      watches.get(store).ifPresent(watch -> watch.merging(columns, count));
      stores.get(store).merge(columns, count);
    }
  }

  @Override
  public void park(int channel, long[][] columns, int count) {
    backlogs.get(channel).add(columns, count);
  }

  /** Keeps a batch as it is, to be merged or joined onward later. */
  public void park(Batch batch) {
    backlogs.get(batch.channel()).add(batch.rows(), batch.columns());
  }

  /** Merges about so many of the rows that wait for the stores, and says how many. */
  public int mergeBacklog(int budgetRows) {
    int rows = 0;
    for (int number = 0; number < stores.size(); number++) {
      int store = number;
      while (rows < budgetRows && backlogs.get(store).waiting() > 0) {
        rows += backlogs.get(store).take((columns, count) -> merge(store, columns, count));
      }
    }
    return rows;
  }

  /** The rows that wait to be merged. */
  public long unmerged() {
    return sumOfStoreBacklogs(Backlog::waiting);
  }

  public long unmergedBytes() {
    return sumOfStoreBacklogs(Backlog::bytes);
  }

  /** The facts that wait to be fired. */
  public long pending() {
    long pending = 0;
    for (Pending origin : origins) {
      pending += origin.count();
    }
    return pending;
  }

  /** What is pending at each of the blueprint's origins. */
  public List<Pending> origins() {
    return origins;
  }

  public Set<Fault> faults() {
    return faults;
  }

  @Override
  public @Nullable TableFile index(long table) {
    List<TableFile> parts = parts(table);
    if (parts.size() > 1) {
      throw new IllegalStateException("table " + table + " has no index to probe");
    }
    return parts.isEmpty() ? null : parts.getFirst();
  }

  @Override
  public Lookup lookup(int store, int lookup) {
    return lookups.get(store).get(lookup);
  }

  @Override
  public Optional<HubWatch> watch(int store) {
    return watches.get(store);
  }

  /** The keys of its stores that have at least this much work, and are not sliced. */
  public Stream<Hub> hubs(long leastWork) {
    return watches.stream()
        .flatMap(Optional::stream)
        .flatMap(each -> each.hubs(leastWork).stream());
  }

  @Override
  public Span newSpan() {
    spans.add(new Span(memory));
    return spans.getLast();
  }

  @Override
  public void record(Fault fault) {
    faults.add(fault);
  }

  public int covers() {
    return covers;
  }

  /** Every batch of this generation and those before it has been merged, everywhere. */
  public void drained(int generation) {
    covers = Math.max(covers, generation);
  }

  /**
   * The stage has reached a fixpoint, and the facts that will be sealed must change no more.
   *
   * <p>Normally there is only one fixpoint, so the partition covers everything. Where links meet
   * there are many. A partition that is lost now may head for another, and needs this one to go on
   * passing links along; so it goes on covering only what has drained.
   */
  public void finish() {
    sealing = true;
    List<LinkStore> linking =
        stores.stream().filter(LinkStore.class::isInstance).map(LinkStore.class::cast).toList();
    linking.forEach(LinkStore::freeze);
    if (linking.isEmpty()) {
      drained(Generation.EVERYTHING);
    }
  }

  /** Whether rows for the store must be merged. If not, it has them all already. */
  public boolean accepts(int store) {
    return !(sealing || isFinished()) || stores.get(store) instanceof LinkStore;
  }

  /**
   * Whether the partition is known to hold its share of the fixpoint, and so needs nothing more.
   */
  public boolean isFinished() {
    return covers == Generation.EVERYTHING;
  }

  /** What the partition may claim to cover, given every rewind that has been committed. */
  public int covers(List<Rewind> rewinds) {
    return isFinished() ? covers : Math.min(covers, missedPoint(rewinds));
  }

  /** Undergoes the rewinds that it has missed, and says how many facts that makes pending again. */
  public long rewind(List<Rewind> rewinds) {
    int point = missedPoint(rewinds);
    int earlier = missedPoint(rewinds.subList(0, rewinds.size() - 1));
    int ahead = Math.max(point, Math.min(earlier, rewinds.getLast().ahead()));
    covers = covers(rewinds);
    attempt = rewinds.size() - 1;
    return origins.stream().mapToLong(origin -> origin.rewind(point, ahead)).sum();
  }

  /** Whether undergoing those rewinds would go through all the facts of some store. */
  public boolean isScannedBy(List<Rewind> rewinds) {
    return origins.stream().anyMatch(origin -> origin.isScannedBy(missedPoint(rewinds)));
  }

  /** Puts restored facts that are pending in order now, which otherwise the rewind would do. */
  public void requeue() {
    origins.stream()
        .filter(origin -> origin.isScannedBy(Generation.EVERYTHING))
        .forEach(origin -> origin.rewind(Generation.EVERYTHING, Generation.EVERYTHING));
  }

  private int missedPoint(List<Rewind> rewinds) {
    return rewinds.stream()
        .skip(attempt + 1L)
        .mapToInt(Rewind::point)
        .min()
        .orElse(Generation.EVERYTHING);
  }

  /**
   * All that a cut saves, in order. Backlogs come first, since a row that leaves one unsaved must
   * be saved by its store.
   */
  public List<Checkpointed> checkpointed() {
    return Stream.<Checkpointed>concat(backlogs.stream(), stores.stream()).toList();
  }

  /** Whether most of the rows in its checkpoint have been merged, and would be restored in vain. */
  public boolean hasOutlivedCheckpoint() {
    long kept =
        stores.stream().mapToLong(store -> store.facts().size()).sum()
            + backlogs.stream().mapToLong(Backlog::waiting).sum();
    return sumOfStoreBacklogs(Backlog::savedAndTaken) > 2 * kept;
  }

  public Standing standing() {
    return new Standing(
        attempt,
        covers,
        new LinkedHashSet<>(faults),
        cursors().stream().map(Cursor::marks).toList(),
        backlogs.stream().limit(stores.size()).map(Backlog::savedAndTaken).toList());
  }

  public void restore(Standing standing) {
    attempt = standing.attempt();
    covers = standing.covers();
    faults.addAll(standing.faults());
    List<Cursor> cursors = cursors();
    for (int i = 0; i < cursors.size(); i++) {
      cursors.get(i).restore(standing.marks().get(i));
    }
    for (int store = 0; store < stores.size(); store++) {
      backlogs.get(store).discard(standing.merged().get(store));
    }
  }

  /** The size of the facts and backlogs alone. */
  public long factBytes() {
    return stores.stream().mapToLong(store -> store.facts().bytes()).sum()
        + backlogs.stream().mapToLong(Backlog::bytes).sum();
  }

  private long sumOfStoreBacklogs(ToLongFunction<Backlog> measure) {
    long sum = 0;
    for (int store = 0; store < stores.size(); store++) {
      sum += measure.applyAsLong(backlogs.get(store));
    }
    return sum;
  }

  private List<Cursor> cursors() {
    return origins.stream().filter(Cursor.class::isInstance).map(Cursor.class::cast).toList();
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
    spans.forEach(Span::close);
    stores.forEach(StoreState::close);
    backlogs.forEach(Backlog::close);
    forests.forEach(Forest::close);
    lookups.forEach(each -> each.forEach(Lookup::close));
  }
}
