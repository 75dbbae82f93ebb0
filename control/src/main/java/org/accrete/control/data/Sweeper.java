package org.accrete.control.data;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.accrete.control.reign.Journal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Contents;
import org.accrete.control.state.Dataset;
import org.accrete.control.state.Ending;
import org.accrete.control.state.Entry;
import org.accrete.control.state.History;
import org.accrete.control.state.Kept;
import org.accrete.control.state.Load;
import org.accrete.control.state.Receipt;
import org.accrete.control.state.Showing;
import org.accrete.control.state.Shown;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Submission;
import org.accrete.control.state.Work;

/**
 * Deletes what is no longer wanted. A table lives for as long as a data set, a load, a query, a
 * stage or a snapshot names it, so nothing has to count references or free in the right order.
 *
 * <p>A result is kept for a week. Beyond {@value #MOST_RESULTS} results, those of queries that took
 * under ten seconds go first, oldest first, once they are a minute old.
 */
public final class Sweeper {
  private static final long RESULT_MILLIS = Duration.ofDays(7).toMillis();
  private static final int MOST_RESULTS = 1000;
  private static final long CHEAP_QUERY_MILLIS = 10_000;
  private static final long SURPLUS_RESULT_MILLIS = 60_000;
  private static final long SNAPSHOT_MILLIS = 120_000;
  private static final long RECEIPT_MILLIS = 30 * 60_000;
  private static final int MOST_KEPT = 1000;
  private static final long BUSY_PERIOD_MILLIS = 250;
  private static final long IDLE_PERIOD_MILLIS = 10_000;

  private final Journal journal;
  private final Catalogue state;
  private long sweptAtMillis;
  private long sweptEditCount;

  public Sweeper(Journal journal) {
    this.journal = journal;
    this.state = journal.state();
  }

  public void step() {
    long now = journal.millis();
    boolean busy = journal.editCount() != sweptEditCount;
    if (now - sweptAtMillis < (busy ? BUSY_PERIOD_MILLIS : IDLE_PERIOD_MILLIS)) {
      return;
    }
    sweptAtMillis = now;
    sweptEditCount = journal.editCount();
    expireResults(now);
    removeIf(Shown.class, shown -> now - shown.atMillis() > SNAPSHOT_MILLIS);
    removeIf(Receipt.class, receipt -> now - receipt.atMillis() > RECEIPT_MILLIS);
    Set<Long> wanted = named();
    removeIf(Kept.class, kept -> !kept.sources().stream().allMatch(state::hasTable));
    state.all(Kept.class).stream()
        .sorted(Comparator.comparingLong(Kept::table).reversed())
        .skip(MOST_KEPT)
        .forEach(journal::remove);
    state.all(Kept.class).forEach(kept -> wanted.add(kept.table()));
    state.all(Contents.class).stream()
        .map(Contents::table)
        .filter(table -> !wanted.contains(table))
        .forEach(journal::removeTable);
  }

  /** Deletes a query that has ended. */
  public void forget(Ending ending) {
    journal.remove(ending);
    journal.remove(state.get(Submission.class, ending.query()));
    journal.remove(state.get(History.class, ending.query()));
    state.all(Shown.class, ending.query()).forEach(journal::remove);
  }

  private void expireResults(long now) {
    List<Ending> endings = state.all(Ending.class);
    int surplus = endings.size() - MOST_RESULTS;
    for (Ending ending : endings) {
      long age = now - ending.atMillis();
      long took = ending.atMillis() - state.get(Submission.class, ending.query()).atMillis();
      if (age > RESULT_MILLIS
          || (surplus > 0 && took < CHEAP_QUERY_MILLIS && age > SURPLUS_RESULT_MILLIS)) {
        forget(ending);
        surplus--;
      }
    }
  }

  private Set<Long> named() {
    Set<Long> tables = new HashSet<>();
    state.all(Dataset.class).forEach(dataset -> tables.addAll(dataset.tables()));
    state.all(Load.class).stream()
        .filter(load -> load.phase() != Load.Phase.COMMITTED)
        .forEach(load -> tables.addAll(load.tables()));
    state.all(Submission.class).forEach(submission -> tables.addAll(submission.storedTables()));
    state.all(Work.class).forEach(work -> tables.addAll(work.tables().values()));
    state.all(Stage.class).forEach(stage -> tables.addAll(stage.inputs()));
    state.all(Showing.class).forEach(showing -> tables.addAll(showing.tables().values()));
    state.all(Shown.class).forEach(shown -> tables.addAll(shown.tables().values()));
    state.all(Ending.class).forEach(ending -> tables.addAll(ending.answers().values()));
    return tables;
  }

  private <T extends Entry> void removeIf(Class<T> type, Predicate<T> unwanted) {
    state.all(type).stream().filter(unwanted).forEach(journal::remove);
  }
}
