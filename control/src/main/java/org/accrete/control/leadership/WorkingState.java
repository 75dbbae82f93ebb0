package org.accrete.control.leadership;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.ClusterHistory;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.EntryKey;
import org.accrete.control.state.IdCounters;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.PublishedSnapshot;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.TableDescription;
import org.accrete.control.state.TableParts;
import org.accrete.control.state.UncopiedStage;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Part;
import org.jspecify.annotations.Nullable;

/**
 * The leader's working state: everything committed, and then its own edits on their way there.
 *
 * <p>Edits are committed in order and in batches, each atomically. The leader decides from the
 * working state at once, but nothing leaves it, to a worker or a client, before the edits that it
 * rests on are committed. If a batch fails, the term is over and the working state is thrown away.
 */
public final class WorkingState {
  private static final long COMMIT_TIMEOUT_NANOS = 20_000_000_000L;

  /** A commit that met a lost quorum may never be answered, so it gets less once that is back. */
  private static final long TIMEOUT_AFTER_LOST_QUORUM_NANOS = COMMIT_TIMEOUT_NANOS / 2;

  private static final long READ_TIMEOUT_NANOS = 20_000_000;
  private static final long SLOW_COMMIT_MILLIS = 2_000;

  /** What may be on its way into the log at once, unless it is one thing. */
  private static final long UNCOMMITTED_BYTES = 2 << 20;

  /** Anything smaller never waits for larger things. */
  public static final long SMALL_BYTES = 16 << 10;

  /** One trip to a quorum, which settles the first so many of the waiting actions. */
  private record QuorumRound(
      boolean commits, boolean saves, long began, CatalogueEdits shared, int actions) {}

  private final CommittedState committedState;
  private final Consensus consensus;
  private final FolderIdentity folder;
  private final Scheduler clock;
  private final Executor controlThread;
  private final Consumer<ControlMessage.Update> publisher;
  private final Consumer<String> log;
  private final long author;
  private final Catalogue state = Catalogue.withCharges();
  private final long inheritedMillis;
  private final ClusterClock time;
  private final Map<EntryKey, Optional<CatalogueEntry>> unsent = new LinkedHashMap<>();
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private final Attempts attempts;
  private long version;
  private long published = ControlMessage.Update.ANY;
  private long editCount;
  private long uncommittedBytes;
  private @Nullable QuorumRound round;

  /** When that round was last seen to lack a quorum. */
  private OptionalLong quorumLostAtNanos = OptionalLong.empty();

  private CompletableFuture<Void> recorded = CompletableFuture.completedFuture(null);
  private boolean failed;

  /** Starts from what is committed now. Committed updates go to {@code publisher}. */
  public WorkingState(
      LeaderContext context, long author, Consumer<ControlMessage.Update> publisher) {
    this.committedState = context.committedState();
    this.consensus = context.consensus();
    this.folder = context.folder();
    this.clock = context.scheduler();
    this.controlThread = context.controlThread();
    this.publisher = publisher;
    this.log = context.log();
    this.author = author;
    attempts = new Attempts(log, () -> failed = true);
    LogEntry whole = committedState.asLogEntry();
    state.apply(whole.edits());
    version = whole.version();
    inheritedMillis = whole.time().millis();
    boolean restarted = !state.view().isLive(context.self().id(), context.self().incarnation());
    time = new ClusterClock(context, whole.time(), restarted);
    if (!state.history().build().equals(context.build())) {
      discardBuildSpecificWork();
    }
    put(state.history().with(new ClusterHistory.Term(author, version + 1), context.build()));
  }

  /** To be read only. */
  public Catalogue state() {
    return state;
  }

  /** The {@link ClusterClock}'s time. */
  public long millis() {
    return time.millis();
  }

  /** See {@link ClusterClock#boundOutage}. */
  public void boundOutage(NodeId peer, long idleNanos) {
    time.boundOutage(
        idleNanos, state.view().findLive(peer).filter(Member::coordinator).isPresent());
  }

  /** Notes what another node's wall clock says. */
  public void compareClocks(NodeId peer, long wallMillis) {
    time.compareWith(peer, wallMillis);
  }

  /** Notes what most hosts' wall clocks say now, or that they do not agree. */
  public void setAgreedDate(Optional<Long> wallMillis) {
    time.setAgreedDate(wallMillis);
  }

  /** Once, with the term's first epoch. The time that is skipped may not really have passed. */
  public void skipOutage(NodeId formerLeader) {
    long uncountedMillis = time.uncountedMillis(formerLeader);
    if (uncountedMillis > 0) {
      QueryHistoryEntry.Outage outage = new QueryHistoryEntry.Outage(millis(), uncountedMillis);
      state.all(QueryHistoryEntry.class).stream()
          .filter(history -> state.find(QueryOutcome.class, history.query()).isEmpty())
          .forEach(history -> put(history.withOutage(outage)));
    }
    long skipped = time.skipOutage();
    // A wrong wall clock must not shorten a snapshot's life.
    for (PublishedSnapshot published :
        skipped > 0 ? state.all(PublishedSnapshot.class) : List.<PublishedSnapshot>of()) {
      put(
          new PublishedSnapshot(
              published.query(),
              published.sequence(),
              published.atMillis() + skipped,
              published.tables(),
              published.analyst()));
    }
  }

  /** When an earlier term last committed anything. */
  public long inheritedMillis() {
    return inheritedMillis;
  }

  /** Rises with every edit, to tell whether there is anything new to look at. */
  public long editCount() {
    return editCount;
  }

  public Attempts attempts() {
    return attempts;
  }

  public void put(CatalogueEntry entry) {
    edit(entry.key(), Optional.of(entry));
  }

  public void remove(CatalogueEntry entry) {
    edit(entry.key(), Optional.empty());
  }

  /** Lets a reader see further entries, which are never logged. It must not edit them. */
  public <T> T showing(List<CatalogueEntry> entries, Supplier<T> reader) {
    List<CatalogueEntry> absent =
        entries.stream()
            .filter(each -> state.find(CatalogueEntry.class, each.key()).isEmpty())
            .toList();
    absent.forEach(state::put);
    try {
      return reader.get();
    } finally {
      absent.forEach(each -> state.remove(each.key()));
    }
  }

  private void edit(EntryKey key, Optional<CatalogueEntry> entry) {
    if (!(entry.orElse(null) instanceof IdCounters)) {
      Optional<CatalogueEntry> before = state.find(CatalogueEntry.class, key);
      attempts.onUndo(() -> set(key, before));
    }
    set(key, entry);
  }

  private void set(EntryKey key, Optional<CatalogueEntry> entry) {
    entry.ifPresentOrElse(state::put, () -> state.remove(key));
    unsent.put(key, entry);
    editCount++;
  }

  /** Issues consecutive table ids, at least one, and returns the first. */
  public long issueTables(int count) {
    IdCounters counters = state.counters();
    put(
        new IdCounters(
            counters.nextTable() + Math.max(1, count),
            counters.nextQuery(),
            counters.lastVersion()));
    return counters.nextTable();
  }

  public long issueQuery() {
    IdCounters counters = state.counters();
    put(new IdCounters(counters.nextTable(), counters.nextQuery() + 1, counters.lastVersion()));
    return counters.nextQuery();
  }

  /** Issues the version of a change, which is higher than every earlier one. */
  public long issueVersion() {
    IdCounters counters = state.counters();
    put(new IdCounters(counters.nextTable(), counters.nextQuery(), counters.lastVersion() + 1));
    return counters.lastVersion() + 1;
  }

  public void putTable(Table table, List<Part> parts) {
    put(new TableParts(table.id(), parts));
    put(new TableDescription(table));
  }

  /** Has the stage's tables copied to their backups, unless that has begun. */
  public void beginCopying(UncopiedStage stage) {
    if (!stage.copying()) {
      put(stage.withCopying());
      // Backups that have reported that they lack nothing now lack these tables.
      put(state.epoch().nextReportVersion());
    }
  }

  public void removeTable(long table) {
    state.find(TableParts.class, table).ifPresent(this::remove);
    state.find(TableDescription.class, table).ifPresent(this::remove);
  }

  /**
   * Runs the action once the present working state is committed, and a quorum has shown, after this
   * call, that no other leader has changed it. Never, if the term ends first.
   */
  public void afterCommit(Runnable action) {
    waiting.add(action);
    attempts.onUndo(() -> waiting.removeLastOccurrence(action));
  }

  /**
   * As {@link #afterCommit}, and also waits until this node has recorded every change that saves
   * something. So it would object to coordinators that had lost a change that a client was told of.
   */
  public void afterRecord(Runnable action) {
    afterCommit(() -> {
      if (recorded.isDone()) {
        action.run();
      } else {
        var _ = recorded.whenComplete((_, _) -> controlThread.execute(action));
      }
    });
  }

  /** Whether so many bytes may enter the log now. If so, they count until the next commit. */
  public boolean tryReserveLog(long bytes) {
    if (bytes < SMALL_BYTES) {
      return true;
    } else if (uncommittedBytes > 0 && uncommittedBytes + bytes > UNCOMMITTED_BYTES) {
      return false;
    }
    uncommittedBytes += bytes;
    waiting.add(() -> uncommittedBytes -= bytes);
    return true;
  }

  /** Writes a line in the operator's log, once what it tells of is committed. */
  public void logAfterCommit(String news) {
    afterCommit(() -> log.accept(news));
  }

  /** Whether the term is over. */
  public boolean failed() {
    return failed || (round != null && isOverdue(round));
  }

  private boolean isOverdue(QuorumRound current) {
    long now = clock.nanos();
    return now - current.began > COMMIT_TIMEOUT_NANOS
        || now - quorumLostAtNanos.orElse(now) > TIMEOUT_AFTER_LOST_QUORUM_NANOS;
  }

  /**
   * Starts the next round, unless a commit is on its way. A round that only reads needs no disk,
   * but nothing waits behind it: an edit, or a little delay, has it overtaken by a commit.
   */
  public void flush() {
    if (failed) {
      return;
    } else if (round != null && round.commits) {
      if (consensus.voters().lackQuorum()) {
        quorumLostAtNanos = OptionalLong.of(clock.nanos());
      }
      return;
    }
    if (!unsent.isEmpty() || (round != null && clock.nanos() - round.began > READ_TIMEOUT_NANOS)) {
      CatalogueEdits edits = takeUnsent();
      CatalogueEdits news = published == ControlMessage.Update.ANY ? state.everything() : edits;
      LogEntry logEntry = new LogEntry(++version, author, time.now(), edits);
      begin(true, news, propose(logEntry.encode()));
    } else if (round == null && !waiting.isEmpty()) {
      begin(false, CatalogueEdits.NONE, consensus.confirm());
    }
  }

  /**
   * Plans, and the names of derived tables, mean something only to the build that made them. After
   * an upgrade, unfinished queries start again from their inputs.
   */
  private void discardBuildSpecificWork() {
    state.all(RunningStage.class).forEach(this::remove);
    state.all(UncopiedStage.class).forEach(this::remove);
    state.all(CachedIndex.class).forEach(this::remove);
    state.all(SealedWork.class).forEach(work -> put(SealedWork.none(work.query())));
  }

  private CompletableFuture<Void> propose(Iterator<byte[]> entries) {
    CompletableFuture<Void> applied = consensus.propose(entries.next());
    return entries.hasNext()
        ? applied.thenComposeAsync(_ -> propose(entries), controlThread)
        : applied;
  }

  private void begin(boolean commits, CatalogueEdits news, CompletableFuture<Void> outcome) {
    QuorumRound next =
        new QuorumRound(
            commits, news.savesAnything(), clock.nanos(), news.shared(), waiting.size());
    round = next;
    quorumLostAtNanos = OptionalLong.empty();
    var _ =
        outcome.whenComplete(
            (_, failure) -> controlThread.execute(() -> finish(next, failure == null)));
  }

  private CatalogueEdits takeUnsent() {
    List<CatalogueEntry> puts = new ArrayList<>();
    List<EntryKey> removals = new ArrayList<>();
    unsent.forEach((key, entry) -> entry.ifPresentOrElse(puts::add, () -> removals.add(key)));
    unsent.clear();
    return new CatalogueEdits(puts, removals);
  }

  private void finish(QuorumRound finished, boolean completed) {
    if (!finished.equals(round)) {
      return;
    }
    round = null;
    if (!completed || !committedState.isAt(version, author)) {
      failed = true;
      return;
    }
    long tookMillis = (clock.nanos() - finished.began) / 1_000_000;
    if (tookMillis >= SLOW_COMMIT_MILLIS) {
      log.accept(
          "a commit took "
              + tookMillis
              + " ms, and held up every decision; look at the coordinators' disks, this one's"
              + " first");
    }
    if (finished.saves || !finished.shared.isEmpty()) {
      publisher.accept(new ControlMessage.Update(author, published, version, finished.shared));
      published = version;
    }
    if (finished.saves) {
      recorded = folder.sync();
    }
    for (int action = 0; action < finished.actions; action++) {
      waiting.remove().run();
    }
  }
}
