package org.accrete.control.state;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.Recipe;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Part;
import org.jspecify.annotations.Nullable;

/** Entries by kind, in the order of their keys. For one thread. */
public final class Catalogue {
  private final Map<EntryKind, NavigableMap<EntryKey, CatalogueEntry>> byKind =
      new EnumMap<>(EntryKind.class);

  /** A tree, because users choose the names in keys, and so could make their hashes collide. */
  private final Map<EntryKey, Long> bytesByKey = new TreeMap<>();

  /** By table, what one copy of its listed parts takes. The leader asks at every step. */
  private final Map<Long, Long> partBytes = new HashMap<>();

  /** The same for the blocks of open loads. */
  private final Map<Long, Long> blockBytes = new HashMap<>();

  private @Nullable ClusterView view;
  private long heapBytes;
  private @Nullable Charges charges;

  /** For the leader, which alone needs to know who pays for each entry. */
  public static Catalogue withCharges() {
    Catalogue catalogue = new Catalogue();
    catalogue.charges = new Charges();
    return catalogue;
  }

  public Charges charges() {
    return Objects.requireNonNull(charges);
  }

  public void apply(CatalogueEdits edits) {
    edits.removals().forEach(this::remove);
    edits.puts().forEach(this::put);
  }

  public void put(CatalogueEntry entry) {
    EntryKey key = entry.key();
    long bytes = entry.heapBytes();
    remove(key);
    changing(key).put(key, entry);
    bytesByKey.put(key, bytes);
    heapBytes += bytes;
    countFiles(entry, 1);
    if (charges != null) {
      charges.added(entry, bytes);
    }
  }

  public void remove(EntryKey key) {
    CatalogueEntry entry = changing(key).remove(key);
    long bytes = Objects.requireNonNullElse(bytesByKey.remove(key), 0L);
    heapBytes -= bytes;
    countFiles(entry, -1);
    if (charges != null && entry != null) {
      charges.removed(entry, bytes);
    }
  }

  private void countFiles(@Nullable CatalogueEntry entry, int sign) {
    if (entry instanceof TableParts table) {
      add(partBytes, table.table(), sign * table.parts().stream().mapToLong(Part::bytes).sum());
    } else if (entry instanceof LoadedBlock block) {
      add(blockBytes, block.part().table(), sign * block.part().bytes());
    }
  }

  private static void add(Map<Long, Long> sums, long table, long bytes) {
    sums.merge(table, bytes, Long::sum);
    sums.remove(table, 0L);
  }

  /** What one of its entries takes on the heap. */
  public long bytesOf(CatalogueEntry entry) {
    return bytesByKey.getOrDefault(entry.key(), 0L);
  }

  /** Roughly what all its entries take on the heap. */
  public long heapBytes() {
    return heapBytes;
  }

  public CatalogueEdits everything() {
    return new CatalogueEdits(
        byKind.values().stream().flatMap(entries -> entries.values().stream()).toList(), List.of());
  }

  public <T extends CatalogueEntry> Optional<T> find(Class<T> type, long number) {
    return find(type, EntryKey.of(EntryKind.of(type), number));
  }

  public <T extends CatalogueEntry> Optional<T> find(Class<T> type, String name) {
    return find(type, EntryKey.of(EntryKind.of(type), name));
  }

  public <T extends CatalogueEntry> Optional<T> find(Class<T> type, EntryKey key) {
    return Optional.ofNullable(type.cast(ofKind(key.kind()).get(key)));
  }

  /** An entry that is known to exist. */
  public <T extends CatalogueEntry> T get(Class<T> type, long number) {
    return find(type, number)
        .orElseThrow(() -> new IllegalStateException("no " + type.getSimpleName() + " " + number));
  }

  /** A copy, so the catalogue may change while it is read. */
  public <T extends CatalogueEntry> List<T> all(Class<T> type) {
    return ofKind(EntryKind.of(type)).values().stream().map(type::cast).toList();
  }

  /** The entries whose keys have this number, whatever their names. */
  public <T extends CatalogueEntry> List<T> all(Class<T> type, long number) {
    EntryKind kind = EntryKind.of(type);
    return ofKind(kind)
        .subMap(EntryKey.of(kind, number), EntryKey.of(kind, number + 1))
        .values()
        .stream()
        .map(type::cast)
        .toList();
  }

  public int count(Class<? extends CatalogueEntry> type) {
    return ofKind(EntryKind.of(type)).size();
  }

  public Epoch epoch() {
    return find(Epoch.class, 0).orElse(Epoch.NONE);
  }

  public ClusterHistory history() {
    return find(ClusterHistory.class, 0).orElse(ClusterHistory.NONE);
  }

  public IdCounters counters() {
    return find(IdCounters.class, 0).orElse(IdCounters.FIRST);
  }

  public ClusterPolicy policy() {
    return find(PolicyEntry.class, 0).map(PolicyEntry::policy).orElse(ClusterPolicy.DEFAULT);
  }

  /**
   * What a query's own entries take on the heap, without its stage, its tables and its snapshots.
   */
  public long queryBytes(long query) {
    return bytesOf(
        query,
        EntryKind.SUBMISSION,
        EntryKind.WORK,
        EntryKind.HISTORY,
        EntryKind.OUTCOME,
        EntryKind.TIMELINE,
        EntryKind.SNAPSHOT_WATERMARK);
  }

  /** The entries that an ended query has to itself, apart from its snapshots. */
  public List<CatalogueEntry> entriesOfEnded(long query) {
    return Stream.of(EntryKind.OUTCOME, EntryKind.SUBMISSION, EntryKind.HISTORY, EntryKind.TIMELINE)
        .flatMap(kind -> find(CatalogueEntry.class, EntryKey.of(kind, query)).stream())
        .toList();
  }

  /** What a table's entries take on a coordinator's heap. */
  public long tableBytes(long table) {
    return bytesOf(table, EntryKind.TABLE_PARTS, EntryKind.DESCRIPTION, EntryKind.IRREPLACEABLE);
  }

  private long bytesOf(long number, EntryKind... kinds) {
    long bytes = 0;
    for (EntryKind kind : kinds) {
      bytes += bytesByKey.getOrDefault(EntryKey.of(kind, number), 0L);
    }
    return bytes;
  }

  /** Oldest first. */
  public List<DatasetEntry> tagsOf(String dataset) {
    String prefix = DatasetName.ofTag(dataset, "");
    return ofKind(EntryKind.DATASET)
        .subMap(
            EntryKey.of(EntryKind.DATASET, prefix),
            EntryKey.of(EntryKind.DATASET, prefix + Character.MAX_VALUE))
        .values()
        .stream()
        .map(DatasetEntry.class::cast)
        .sorted(Comparator.comparingLong(DatasetEntry::created))
        .toList();
  }

  /** The data set's tags, and then the data set itself. */
  public List<DatasetEntry> versionsOf(String dataset) {
    return Stream.concat(tagsOf(dataset).stream(), find(DatasetEntry.class, dataset).stream())
        .toList();
  }

  /** Oldest first. */
  public List<Recipe> recipes() {
    return all(RecipeEntry.class).stream().map(RecipeEntry::recipe).toList();
  }

  public Optional<Recipe> recipe(long version) {
    return find(RecipeEntry.class, version).map(RecipeEntry::recipe);
  }

  /** What the recipe of this version takes on the heap, if there is one. */
  public long recipeBytes(long version) {
    return bytesOf(version, EntryKind.RECIPE);
  }

  /** The tables that hold the answers of ended queries. */
  public Set<Long> answerTables() {
    Set<Long> tables = new TreeSet<>();
    all(QueryOutcome.class).forEach(outcome -> tables.addAll(outcome.tables()));
    all(ArchivedQueries.class).forEach(archive -> tables.addAll(archive.tables()));
    return tables;
  }

  public boolean hasTable(long table) {
    return find(TableParts.class, table).isPresent();
  }

  public boolean isIrreplaceable(long table) {
    return find(IrreplaceableTable.class, table).isPresent();
  }

  /** The derived tables that only their partitions' owners keep. */
  public List<Long> uncopiedTables() {
    return all(UncopiedStage.class).stream()
        .filter(stage -> !stage.copying())
        .flatMap(stage -> stage.tables().stream())
        .toList();
  }

  /** The tables whose files nodes must keep, although no entry lists them yet. */
  public Set<Long> openTables() {
    Set<Long> open = new TreeSet<>();
    stagesAndRebuilds().forEach(stage -> stage.openTables().forEach(open::add));
    all(OpenAnswerTable.class).forEach(answers -> open.add(answers.table()));

    all(LoadEntry.class).stream()
        .filter(load ->
            load.phase() == LoadEntry.Phase.OPEN
                || (load.phase() == LoadEntry.Phase.CLOSING && load.isStaged()))
        .forEach(load -> open.addAll(load.tables()));

    all(PassEntry.class).forEach(pass -> open.add(pass.table()));
    all(Rewrite.class).stream()
        .map(Rewrite::id)
        .filter(table -> !hasTable(table))
        .forEach(open::add);
    return open;
  }

  /** The queries' stages, and those that rebuild lost parts. */
  public List<RunningStage> stagesAndRebuilds() {
    return Stream.concat(
            all(RunningStage.class).stream(),
            all(UncopiedStage.class).stream().flatMap(stage -> stage.rebuild().stream()))
        .toList();
  }

  /** On how many hosts the table is to be. */
  public int copiesOf(long table) {
    return isIrreplaceable(table) ? view().irreplaceableCopies() : view().copies();
  }

  /** What the tables take, with all their copies. */
  public long bytesOnDisks(Collection<Long> tables) {
    return tables.stream()
        .mapToLong(table -> copiesOf(table) * partBytes.getOrDefault(table, 0L))
        .sum();
  }

  /** The same for the blocks of all open loads. */
  public long loadingBytes() {
    return blockBytes.entrySet().stream()
        .mapToLong(table -> copiesOf(table.getKey()) * table.getValue())
        .sum();
  }

  public List<Part> parts(long table) {
    return get(TableParts.class, table).parts();
  }

  /** The runs of all its segments, oldest first. */
  public List<Part> parts(Table table) {
    return table.united().isEmpty()
        ? parts(table.id())
        : table.united().stream().flatMap(segment -> parts(segment).stream()).toList();
  }

  /** What a {@link CachedIndex} that is made of this table has among its sources. */
  public long sourceOf(long table) {
    return find(TableDescription.class, table)
        .flatMap(found -> found.table().span())
        .map(Table.Span::relation)
        .orElse(table);
  }

  /** What is cached of the relations that have these segments. */
  public List<CachedIndex> cachedFrom(List<Long> segments) {
    Set<Long> sources = segments.stream().map(this::sourceOf).collect(Collectors.toSet());
    return all(CachedIndex.class).stream()
        .filter(cached -> !Collections.disjoint(cached.sources(), sources))
        .toList();
  }

  /** The tables that now hold the relations of which a cached table is made. */
  public List<Long> segmentsUnder(CachedIndex cached) {
    return all(DatasetEntry.class).stream()
        .flatMap(dataset -> dataset.tables().stream())
        .filter(table -> cached.sources().contains(sourceOf(table)))
        .toList();
  }

  public Table table(long table) {
    return get(TableDescription.class, table).table();
  }

  /** How many rows its tables hold. A row that is in several segments counts each time. */
  public long rows(DatasetEntry.StoredRelation relation) {
    return rows(relation.tables()) - rows(relation.removed());
  }

  public long rows(List<Long> tables) {
    return tables.stream().mapToLong(each -> table(each).statistics().rows()).sum();
  }

  /** The nodes that are up, and those that are expected back. */
  public List<Member> members() {
    return all(Member.class).stream()
        .filter(member -> !member.retired() || member.coordinator())
        .toList();
  }

  /** A node that has never joined is taken to have a host of its own. */
  public String hostOf(NodeId node) {
    return find(Member.class, node.address()).map(Member::host).orElse(node.address());
  }

  /** The same object until the epoch, a member or the placement changes. */
  public ClusterView view() {
    if (view == null) {
      view = new ClusterView(epoch(), all(Member.class), all(ReplicaSet.class));
    }
    return view;
  }

  private NavigableMap<EntryKey, CatalogueEntry> changing(EntryKey key) {
    if (key.kind() == EntryKind.EPOCH
        || key.kind() == EntryKind.MEMBER
        || key.kind() == EntryKind.REPLICA_SET) {
      view = null;
    }
    return ofKind(key.kind());
  }

  private NavigableMap<EntryKey, CatalogueEntry> ofKind(EntryKind kind) {
    return byKind.computeIfAbsent(kind, _ -> new TreeMap<>());
  }
}
