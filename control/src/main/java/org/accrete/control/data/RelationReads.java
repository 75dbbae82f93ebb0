package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.accrete.control.api.BackupFacts;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Save;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Account;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.TablePin;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.Hashing;
import org.accrete.core.query.Ledger;
import org.accrete.core.rows.RelationHistory;
import org.accrete.core.table.Part;

/**
 * Tells clients where a stored relation's rows are, for pages and backups. They then read parts by
 * name, so their segments get a {@link TablePin}, and no rewrite disturbs them.
 */
public final class RelationReads {
  /** A reader of pages must ask for the next within half of this. */
  private static final long PAGE_MILLIS = 120_000;

  /** A backup that is never committed is given this long, and the time to write its rows slowly. */
  private static final long BACKUP_MILLIS = 30 * 60_000;

  private static final long BACKUP_BYTES_PER_MILLI = 5_000;
  private static final int MOST_BACKUPS = 2048;
  private static final String PAGES = "pages/";

  private final WorkingState workingState;
  private final Catalogue state;
  private final DatasetManager datasets;

  public RelationReads(WorkingState workingState, DatasetManager datasets) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.datasets = datasets;
  }

  /**
   * Where a relation's rows are. Segments may repeat a row, so it has no true digest. In its place
   * is a name for this numbering of the rows.
   *
   * @param numbering one that was given out earlier, and is to be kept if the rows are the same
   */
  public QueryResult.Relation locate(String dataset, String relation, Optional<String> numbering) {
    DatasetEntry.StoredRelation stored = DatasetManager.stored(datasets.named(dataset), relation);
    String prefix = pagesOf(dataset, stored);
    List<Long> tables =
        numbering
            .flatMap(earlier -> state.find(TablePin.class, prefix + earlier))
            .map(TablePin::tables)
            .filter(pinned -> pinned.stream().allMatch(state::hasTable))
            .orElse(stored.allTables());
    long name = tables.stream().reduce(Hashing.SEED, Hashing::extend);
    if (!tables.equals(stored.allTables()) || !RewritePolicy.isFinal(stored, state)) {
      renew(prefix + Digest.format(name), tables);
    }
    return rowsIn(tables, stored, name);
  }

  /**
   * The pins of pages whose rows have since changed, so that no reader can ask for them. Without
   * these, each relation has only a pin for each recent rewrite, so the data sets' budget bounds
   * them.
   */
  static List<TablePin> outdatedPins(Catalogue state) {
    List<TablePin> pins =
        state.all(TablePin.class).stream().filter(pin -> pin.name().startsWith(PAGES)).toList();
    if (pins.isEmpty()) {
      return pins;
    }
    Set<String> current = new TreeSet<>();
    for (DatasetEntry dataset : state.all(DatasetEntry.class)) {
      dataset.relations().forEach(stored -> current.add(pagesOf(dataset.name(), stored)));
    }
    return pins.stream()
        .filter(pin -> !current.contains(pin.name().substring(0, pin.name().lastIndexOf('/') + 1)))
        .toList();
  }

  private static String pagesOf(String dataset, DatasetEntry.StoredRelation stored) {
    return PAGES + dataset + "/" + stored.name() + "@" + stored.version() + "/";
  }

  private QueryResult.Relation rowsIn(
      List<Long> tables, DatasetEntry.StoredRelation stored, long name) {
    long source = state.sourceOf(tables.getFirst());
    List<Long> segments = tables.stream().filter(table -> state.sourceOf(table) == source).toList();
    List<Part> parts = partsOf(segments);
    List<Part> removed = partsOf(tables.subList(segments.size(), tables.size()));
    long rows =
        parts.stream().mapToLong(Part::rows).sum() - removed.stream().mapToLong(Part::rows).sum();
    return new QueryResult.Relation(stored.schema(), rows, name, parts, Optional.empty(), removed);
  }

  /** Pins the data set as it is now. Returns what its backup is to record. */
  public BackupFacts beginBackup(Caller caller, String requestId, String name, List<Save> saves) {
    DatasetEntry dataset = datasets.named(name);
    String pin = TablePin.ofBackup(caller, requestId);
    if (state.find(TablePin.class, pin).isEmpty()) {
      checkShareOfBackups(caller);
    }
    // An earlier copy of the request may be the one whose plan the client follows.
    Set<Long> tables = new TreeSet<>(dataset.tables());
    state.find(TablePin.class, pin).ifPresent(earlier -> tables.addAll(earlier.tables()));
    long bytes =
        partsOf(tables.stream().filter(state::hasTable).toList()).stream()
            .mapToLong(Part::bytes)
            .sum();
    pin(pin, List.copyOf(tables), BACKUP_MILLIS + bytes / BACKUP_BYTES_PER_MILLI);
    Map<String, QueryResult.Relation> relations = new TreeMap<>();
    Map<String, String> keys = new TreeMap<>();
    Map<String, RelationHistory> histories = new TreeMap<>();
    Staleness staleness = datasets.staleness();
    for (DatasetEntry.StoredRelation stored : dataset.relations()) {
      relations.put(stored.name(), rowsIn(stored.allTables(), stored, 0));
      String contradiction =
          staleness
              .reason(name, stored.name())
              .filter(_ -> staleness.contradicts(name, stored.name()))
              .orElse("");
      histories.put(stored.name(), new RelationHistory(stored.origin(), contradiction));
      stored
          .clusterBy()
          .ifPresent(key -> keys.put(stored.name(), stored.schema().columns().get(key)));
    }
    return new BackupFacts(relations, saves, dataset.simulation(), keys, histories);
  }

  public void endBackup(Caller caller, String requestId) {
    state
        .find(TablePin.class, TablePin.ofBackup(caller, requestId))
        .ifPresent(workingState::remove);
  }

  private void checkShareOfBackups(Caller caller) {
    List<String> owners =
        state.all(TablePin.class).stream().flatMap(pin -> pin.analyst().stream()).toList();
    Ledger open = Ledger.of(owners, owner -> owner, _ -> 1);
    String analyst = caller.analyst();
    if (!open.allows(analyst, MOST_BACKUPS)
        || !state
            .charges()
            .of(Account.BACKUPS)
            .allows(analyst, state.view().catalogueBytes() / 32)) {
      throw Refusal.unavailable(
          "%d backups have been begun and not finished, %d of them yours; try again later"
              .formatted(open.total(), open.heldBy(analyst)));
    }
  }

  private void pin(String name, List<Long> tables, long millis) {
    boolean isUnconditional =
        state.find(TablePin.class, name).filter(TablePin::isUnconditional).isPresent();
    workingState.put(new TablePin(name, tables, workingState.millis() + millis, isUnconditional));
  }

  private void renew(String name, List<Long> tables) {
    long now = workingState.millis();
    boolean isDue =
        state
            .find(TablePin.class, name)
            .map(pin -> pin.untilMillis() - now < PAGE_MILLIS / 2)
            .orElse(true);
    if (isDue) {
      pin(name, tables, PAGE_MILLIS);
    }
  }

  private List<Part> partsOf(List<Long> tables) {
    return tables.stream().flatMap(table -> state.parts(table).stream()).toList();
  }
}
