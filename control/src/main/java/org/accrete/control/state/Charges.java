package org.accrete.control.state;

import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.accrete.core.query.Ledger;

/**
 * Charges each entry of the leader's {@link Catalogue} to one analyst and one {@link Account}, as
 * the entry comes and goes.
 *
 * <p>Invariant: the accounts add up to {@link Catalogue#heapBytes}. Tables, recipes and programs
 * name no owner, so each is charged to one of the entries that hold it, and else to the cluster.
 */
public final class Charges {
  private static final String NOBODY = "";

  private final Map<Account, Ledger> accounts = new EnumMap<>(Account.class);
  private final Map<EntryKey, Shared> shared = new HashMap<>();
  private final Map<EntryKey, Query> queries = new HashMap<>();

  /** To be read only. */
  public Ledger of(Account account) {
    return accounts.computeIfAbsent(account, _ -> new Ledger());
  }

  /** What a query's entries take, with the tables and the program that it pays for. */
  public long ofQuery(long query) {
    return queries.getOrDefault(queryKey(query), new Query()).bytes;
  }

  public long ofArchive(ArchivedQueries archive) {
    return queries.getOrDefault(archive.key(), new Query()).bytes;
  }

  void added(CatalogueEntry entry, long bytes) {
    new Edit(entry, bytes, true).apply();
  }

  void removed(CatalogueEntry entry, long bytes) {
    new Edit(entry, -bytes, false).apply();
  }

  private record Holder(Account rank, EntryKey entry, LongConsumer payer) {}

  /** Entries that are charged to the first of their holders. */
  private final class Shared {
    private static final Comparator<Holder> ORDER =
        Comparator.comparing(Holder::rank).thenComparing(Holder::entry);

    final NavigableSet<Holder> holders = new TreeSet<>(ORDER);
    long bytes;

    void charge(long amount) {
      (holders.isEmpty() ? payer(Account.CLUSTER, NOBODY) : holders.first().payer).accept(amount);
    }
  }

  /** The entries of a query or an archive, which may come and go in any order. */
  private final class Query {
    String analyst = NOBODY;
    boolean ended;
    long bytes;

    void charge(long amount) {
      of(ended ? Account.ENDED_QUERIES : Account.RUNNING_QUERIES).add(analyst, amount);
    }
  }

  private final class Edit {
    private final CatalogueEntry entry;
    private final long bytes;
    private final boolean adds;

    Edit(CatalogueEntry entry, long bytes, boolean adds) {
      this.entry = entry;
      this.bytes = bytes;
      this.adds = adds;
    }

    void apply() {
      switch (entry) {
        case DatasetEntry e -> {
          Holder holder = own(Account.DATASETS, e.owner());
          holdTables(holder, e.tables());
          hold(holder, EntryKind.RECIPE, e.recipes());
        }
        case CachedIndex e -> holdTables(own(Account.INDEXES, NOBODY), List.of(e.table()));
        case LoadEntry e when e.phase() == LoadEntry.Phase.COMMITTED ->
            own(Account.REQUESTS, e.caller().analyst());
        case LoadEntry e -> holdTables(own(Account.OPEN_LOADS, e.caller().analyst()), e.tables());
        case LoadHistory e -> own(Account.REQUESTS, e.analyst());
        case PassEntry e -> holdTables(own(Account.OPEN_LOADS, e.analyst()), List.of(e.table()));
        // A load's number is that of its first table.
        case TableParts _,
            TableDescription _,
            IrreplaceableTable _,
            LoadedBlock _,
            MadePart _,
            HeldBlocks _,
            StagedRecipe _ ->
            share(EntryKind.TABLE_PARTS);
        case RecipeEntry _, SharedProgram _ -> share(entry.key().kind());
        case SubmissionEntry e -> {
          addToQuery(queryKey(e.query()), query -> query.analyst = e.caller().analyst());
          holdTables(holder(Account.INPUTS, e.caller().analyst()), e.storedTables());
        }
        case SealedWork e -> holdTables(addToQuery(), e.heldTables());
        case QueryHistoryEntry _, TimelineEntry _ -> addToQuery();
        // Whoever took the snapshot pays for its tables while it is published.
        case SnapshotWatermark e ->
            holdTables(
                new Holder(Account.INPUTS, e.key(), addToQuery().payer), e.tables().values());
        case QueryOutcome e -> {
          Holder holder = addToQuery(queryKey(e.query()), query -> query.ended = adds);
          holdTables(holder, e.tables());
          e.sharedProgram()
              .ifPresent(own -> hold(holder, EntryKind.SHARED_PROGRAM, List.of(own.program())));
        }
        case ArchivedQueries e -> {
          Consumer<Query> describe =
              query -> {
                query.analyst = e.analyst();
                query.ended = true;
              };
          holdTables(addToQuery(e.key(), describe), e.tables());
        }
        case PublishedSnapshot e ->
            holdTables(own(Account.REQUESTS, e.analyst()), e.tables().values());
        case RefreshEntry e ->
            holdTables(
                own(e.state().ended() ? Account.REPORTS : Account.REQUESTS, e.caller().analyst()),
                e.tables());
        case RequestReceipt e ->
            own(e.id() == 0 ? Account.RECEIPTS : Account.REQUESTS, e.analyst());
        case SpentRequests e -> own(Account.SPENT_REQUESTS, e.fate().analyst());
        case TablePin e when e.analyst().isPresent() -> {
          own(Account.BACKUPS, e.analyst().orElseThrow());
          holdTables(holder(Account.INPUTS, e.analyst().orElseThrow()), e.tables());
        }
        case TablePin _,
            Rewrite _,
            RunningStage _,
            UncopiedStage _,
            OpenAnswerTable _,
            DatasetRecord _,
            LostDecisions _,
            Epoch _,
            IdCounters _,
            FixedPartitions _,
            HistoryConflict _,
            Member _,
            ReplicaSet _,
            SettingVersion _,
            PolicyEntry _,
            ClusterHistory _ ->
            own(Account.CLUSTER, NOBODY);
      }
    }

    private Holder own(Account account, String analyst) {
      of(account).add(analyst, bytes);
      return holder(account, analyst);
    }

    private Holder holder(Account account, String analyst) {
      return new Holder(account, entry.key(), payer(account, analyst));
    }

    private Holder addToQuery() {
      return addToQuery(queryKey(entry.key().number()), _ -> {});
    }

    private Holder addToQuery(EntryKey key, Consumer<Query> describe) {
      changeQuery(key, describe.andThen(query -> query.bytes += bytes));
      return new Holder(Account.RUNNING_QUERIES, entry.key(), payer(key));
    }

    private void share(EntryKind kind) {
      changeShared(EntryKey.of(kind, entry.key().number()), item -> item.bytes += bytes);
    }

    private void holdTables(Holder holder, Collection<Long> tables) {
      hold(holder, EntryKind.TABLE_PARTS, tables);
    }

    private void hold(Holder holder, EntryKind kind, Collection<Long> numbers) {
      Consumer<Shared> change =
          adds ? item -> item.holders.add(holder) : item -> item.holders.remove(holder);
      numbers.forEach(number -> changeShared(EntryKey.of(kind, number), change));
    }
  }

  private LongConsumer payer(Account account, String analyst) {
    return bytes -> of(account).add(analyst, bytes);
  }

  private LongConsumer payer(EntryKey query) {
    return bytes -> changeQuery(query, found -> found.bytes += bytes);
  }

  private void changeShared(EntryKey key, Consumer<Shared> change) {
    Shared item = shared.computeIfAbsent(key, _ -> new Shared());
    item.charge(-item.bytes);
    change.accept(item);
    item.charge(item.bytes);
    if (item.bytes == 0 && item.holders.isEmpty()) {
      shared.remove(key);
    }
  }

  private void changeQuery(EntryKey key, Consumer<Query> change) {
    Query query = queries.computeIfAbsent(key, _ -> new Query());
    query.charge(-query.bytes);
    change.accept(query);
    query.charge(query.bytes);
    if (query.bytes == 0) {
      queries.remove(key);
    }
  }

  private static EntryKey queryKey(long query) {
    return EntryKey.of(EntryKind.SUBMISSION, query);
  }
}
