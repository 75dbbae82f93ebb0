package org.accrete.control.reign;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.accrete.base.table.Part;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.Scheduler;
import org.accrete.control.message.Message;
import org.accrete.control.port.Consensus;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Change;
import org.accrete.control.state.Contents;
import org.accrete.control.state.Counters;
import org.accrete.control.state.Description;
import org.accrete.control.state.Edits;
import org.accrete.control.state.Entry;
import org.accrete.control.state.Key;
import org.accrete.control.state.Ledger;
import org.accrete.language.plan.Table;

/**
 * The leader's working state: everything committed, and then its own edits on their way there.
 *
 * <p>Edits are committed in order and in batches, each atomically. The leader decides from the
 * working state at once, but nothing leaves it, to a worker or a client, before the edits that it
 * rests on are committed. If a batch fails, the reign is over and the working state is thrown away.
 */
public final class Journal {
  private static final long COMMIT_PATIENCE_NANOS = 20_000_000_000L;

  private final Ledger ledger;
  private final Consensus consensus;
  private final Scheduler clock;
  private final Executor controlThread;
  private final Consumer<Message.Update> publisher;
  private final long author;
  private final Catalogue state = new Catalogue();
  private final long inheritedMillis;
  private final ClusterClock time;
  private final Map<Key, Optional<Entry>> unsent = new LinkedHashMap<>();
  private List<Runnable> waiting = new ArrayList<>();
  private long version;
  private long published = Message.Update.ANY;
  private long editCount;
  private OptionalLong inFlightSince = OptionalLong.empty();
  private boolean failed;

  /** Starts from what the ledger holds now. Committed updates go to {@code publisher}. */
  public Journal(Office office, long author, Consumer<Message.Update> publisher) {
    this.ledger = office.ledger();
    this.consensus = office.consensus();
    this.clock = office.scheduler();
    this.controlThread = office.controlThread();
    this.publisher = publisher;
    this.author = author;
    Change whole = ledger.whole();
    state.apply(whole.edits());
    version = whole.version();
    inheritedMillis = whole.moment().millis();
    boolean restarted = !state.roster().isLive(office.self().id(), office.self().incarnation());
    time = new ClusterClock(office, whole.moment(), restarted);
  }

  /** To be read only. */
  public Catalogue state() {
    return state;
  }

  /** The {@link ClusterClock}'s time. */
  public long millis() {
    return time.millis();
  }

  /** When an earlier reign last committed anything. */
  public long inheritedMillis() {
    return inheritedMillis;
  }

  /** Rises with every edit, to tell whether there is anything new to look at. */
  public long editCount() {
    return editCount;
  }

  public void put(Entry entry) {
    state.put(entry);
    unsent.put(entry.key(), Optional.of(entry));
    editCount++;
  }

  public void remove(Entry entry) {
    state.remove(entry.key());
    unsent.put(entry.key(), Optional.empty());
    editCount++;
  }

  /** Issues consecutive table ids, at least one, and returns the first. */
  public long issueTables(int count) {
    Counters counters = state.counters();
    put(new Counters(counters.nextTable() + Math.max(1, count), counters.nextQuery()));
    return counters.nextTable();
  }

  public long issueQuery() {
    Counters counters = state.counters();
    put(new Counters(counters.nextTable(), counters.nextQuery() + 1));
    return counters.nextQuery();
  }

  public void putTable(Table table, List<Part> parts) {
    put(new Contents(table.id(), parts));
    put(new Description(table));
  }

  public void removeTable(long table) {
    state.find(Contents.class, table).ifPresent(this::remove);
    state.find(Description.class, table).ifPresent(this::remove);
  }

  /**
   * Runs the action once the present working state is committed, and a quorum has shown, after this
   * call, that no other leader has changed it. Never, if the reign ends first.
   */
  public void afterCommit(Runnable action) {
    waiting.add(action);
  }

  /** Whether the reign is over. */
  public boolean failed() {
    return failed || clock.nanos() - inFlightSince.orElse(clock.nanos()) > COMMIT_PATIENCE_NANOS;
  }

  /** Sends the next batch, unless one is on its way. */
  public void flush() {
    if (failed || inFlightSince.isPresent() || (unsent.isEmpty() && waiting.isEmpty())) {
      return;
    }
    Edits edits = takeUnsent();
    Edits shared = (published == Message.Update.ANY ? state.everything() : edits).shared();
    List<Runnable> actions = waiting;
    waiting = new ArrayList<>();
    inFlightSince = OptionalLong.of(clock.nanos());
    CompletableFuture<Void> round =
        edits.isEmpty()
            ? consensus.confirm()
            : consensus.propose(
                Codec.encode(Change.class, new Change(++version, author, time.now(), edits)));
    var _ =
        round.whenComplete(
            (_, failure) -> controlThread.execute(() -> finish(failure == null, shared, actions)));
  }

  private Edits takeUnsent() {
    List<Entry> puts = new ArrayList<>();
    List<Key> removals = new ArrayList<>();
    unsent.forEach((key, entry) -> entry.ifPresentOrElse(puts::add, () -> removals.add(key)));
    unsent.clear();
    return new Edits(puts, removals);
  }

  private void finish(boolean completed, Edits shared, List<Runnable> actions) {
    inFlightSince = OptionalLong.empty();
    if (!completed || !ledger.isAt(version, author)) {
      failed = true;
      return;
    }
    if (!shared.isEmpty()) {
      publisher.accept(new Message.Update(published, version, shared));
      published = version;
    }
    actions.forEach(Runnable::run);
  }
}
