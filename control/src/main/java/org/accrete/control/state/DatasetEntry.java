package org.accrete.control.state;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.Tagging;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.wire.Tag;

/**
 * Named relations, loaded or saved from queries.
 *
 * <p>Each change takes the next number from one counter for the whole cluster. So versions never
 * repeat, even under a name that is used again, and a higher one is always a later one. What was
 * stored before there were versions has version 0.
 *
 * @param created the version with which the data set began
 * @param version that of its latest change
 * @param lastDrop the version at which it last lost a relation, or else {@code created}
 * @param simulation where its snapshots came from, if that is known
 * @param lastViewDrop the version at which all its cached views were last dropped, or else {@code
 *     created}
 * @param intermediates what the saves derived on the way to their outputs, for a refresh to
 *     continue from. Each has its recipe's number as {@code created}, and goes with that recipe's
 *     last output. No user sees them.
 * @param tagging present if this is a tag: an entry named {@code DATASET@TAG} that shares the data
 *     set's tables, and whose rows never change. It was made at the version {@code created}, which
 *     is later than its {@code version}.
 * @param lastAppend the version at which a relation last gained rows or lost snapshots, or 0
 */
@Tag(10)
public record DatasetEntry(
    @Tag(1) String name,
    @Tag(2) String owner,
    @Tag(3) List<StoredRelation> relations,
    @Tag(4) long created,
    @Tag(5) long version,
    @Tag(6) long lastDrop,
    @Tag(7) Optional<SimulationRecord> simulation,
    @Tag(8) long lastViewDrop,
    @Tag(9) List<StoredRelation> intermediates,
    @Tag(10) Optional<Tagging> tagging,
    @Tag(11) long lastAppend)
    implements CatalogueEntry {

  private static final Comparator<StoredRelation> BY_NAME =
      Comparator.comparing(StoredRelation::name);

  /** Keeps the relations in the order of their names, for {@link #find}. */
  public DatasetEntry {
    relations = relations.stream().sorted(BY_NAME).toList();
    if (!intermediates.isEmpty()) {
      Set<Long> recipes =
          relations.stream().map(StoredRelation::created).collect(Collectors.toSet());
      intermediates =
          intermediates.stream().filter(each -> recipes.contains(each.created())).toList();
    }
  }

  /**
   * A relation.
   *
   * @param tables its segments, oldest first. A load adds one, and a {@link Rewrite} joins some.
   * @param created the version at which it was loaded, saved, refreshed or replaced. Since then it
   *     has only gained rows. If it was saved, its {@link RecipeEntry} has this number.
   * @param version that at which its rows last changed
   * @param loadedRows how many rows it was given, repeats included
   * @param clusterBy the column that its owner chose as its key, if any
   * @param wasComputed whether a stage made its first table, in a format that kept no recipes. Only
   *     formats 5 and 6 set it.
   * @param removed tombstones, oldest first: the rows that refreshes have taken out. The relation
   *     is its segments less these. If there are any, each of their rows is in exactly one of them
   *     and one segment, no two segments share a row, and all were written in one layout.
   * @param recordedOrigin absent only until an entry of format 6 or earlier has been upgraded
   */
  public record StoredRelation(
      @Tag(1) RelationSchema schema,
      @Tag(2) List<Long> tables,
      @Tag(3) long created,
      @Tag(4) long version,
      @Tag(5) long loadedRows,
      @Tag(6) Optional<Integer> clusterBy,
      @Tag(7) boolean wasComputed,
      @Tag(8) List<Long> removed,
      @Tag(9) Optional<RowOrigin> recordedOrigin) {
    /** One that has no tables yet. */
    public StoredRelation(RelationSchema schema, long version, RowOrigin origin) {
      this(
          schema,
          List.of(),
          version,
          version,
          0,
          Optional.empty(),
          false,
          List.of(),
          Optional.of(origin));
    }

    public RowOrigin origin() {
      return recordedOrigin.orElse(RowOrigin.UNRECORDED);
    }

    public StoredRelation from(RowOrigin origin) {
      return new StoredRelation(
          schema,
          tables,
          created,
          version,
          loadedRows,
          clusterBy,
          wasComputed,
          removed,
          Optional.of(origin));
    }

    public String name() {
      return schema.relation();
    }

    /** The same, with the units of time of rows that are appended to it. */
    public StoredRelation joinedWith(RelationSchema appended) {
      return new StoredRelation(
          schema.joinedWith(appended),
          tables,
          created,
          version,
          loadedRows,
          clusterBy,
          wasComputed,
          removed,
          recordedOrigin);
    }

    public StoredRelation withoutRecipe() {
      return new StoredRelation(
          schema, tables, 0, version, loadedRows, clusterBy, wasComputed, removed, recordedOrigin);
    }

    public StoredRelation createdAt(long next) {
      return new StoredRelation(
          schema, tables, next, next, loadedRows, clusterBy, wasComputed, removed, recordedOrigin);
    }

    /** The same rows, in other tables. */
    public StoredRelation in(List<Long> segments) {
      return new StoredRelation(
          schema,
          segments,
          created,
          version,
          loadedRows,
          clusterBy,
          wasComputed,
          removed,
          recordedOrigin);
    }

    public StoredRelation withRemoved(List<Long> tombstones) {
      return new StoredRelation(
          schema,
          tables,
          created,
          version,
          loadedRows,
          clusterBy,
          wasComputed,
          tombstones,
          recordedOrigin);
    }

    /** Its segments and its tombstones. */
    public List<Long> allTables() {
      return Stream.concat(tables.stream(), removed.stream()).toList();
    }

    public StoredRelation grownBy(long rows, long next) {
      return new StoredRelation(
          schema,
          tables,
          created,
          next,
          loadedRows + rows,
          clusterBy,
          wasComputed,
          removed,
          recordedOrigin);
    }

    public StoredRelation clusteredBy(int column) {
      return new StoredRelation(
          schema,
          tables,
          created,
          version,
          loadedRows,
          Optional.of(column),
          wasComputed,
          removed,
          recordedOrigin);
    }
  }

  /** A data set that has no relations yet. */
  public static DatasetEntry empty(String name, String owner, long version) {
    return new DatasetEntry(
        name,
        owner,
        List.of(),
        version,
        version,
        version,
        Optional.empty(),
        version,
        List.of(),
        Optional.empty(),
        0);
  }

  /** Its next version, in which relations have been added, extended or replaced. */
  public DatasetEntry with(List<StoredRelation> all, long next) {
    return new DatasetEntry(
        name,
        owner,
        List.copyOf(all),
        created,
        next,
        lastDrop,
        simulation,
        lastViewDrop,
        intermediates,
        tagging,
        lastAppend);
  }

  /** The same version, in which a relation of the same rows takes the place of its namesake. */
  public DatasetEntry withRewritten(StoredRelation same) {
    UnaryOperator<StoredRelation> swap = each -> each.name().equals(same.name()) ? same : each;
    return with(relations.stream().map(swap).toList(), version)
        .withIntermediates(intermediates.stream().map(swap).toList());
  }

  /** The same version, in which more is known of the relations. */
  public DatasetEntry withEach(UnaryOperator<StoredRelation> change) {
    return with(relations.stream().map(change).toList(), version);
  }

  public DatasetEntry appendedAt(long append) {
    return new DatasetEntry(
        name,
        owner,
        relations,
        created,
        version,
        lastDrop,
        simulation,
        lastViewDrop,
        intermediates,
        tagging,
        append);
  }

  public DatasetEntry withIntermediates(List<StoredRelation> all) {
    return new DatasetEntry(
        name,
        owner,
        relations,
        created,
        version,
        lastDrop,
        simulation,
        lastViewDrop,
        all,
        tagging,
        lastAppend);
  }

  /** Its relations and its intermediates. Their names all differ. */
  public List<StoredRelation> allRelations() {
    return Stream.concat(relations.stream(), intermediates.stream()).toList();
  }

  public Optional<StoredRelation> findAmongAll(String relation) {
    return find(relation)
        .or(() -> intermediates.stream().filter(each -> each.name().equals(relation)).findAny());
  }

  /** A tag of this version. */
  public DatasetEntry tagged(String tag, long next, Tagging then) {
    return new DatasetEntry(
        DatasetName.ofTag(name, tag),
        owner,
        relations,
        next,
        version,
        lastDrop,
        simulation,
        lastViewDrop,
        List.of(),
        Optional.of(then),
        lastAppend);
  }

  /** Whether it was made, or the rows of a relation changed, after that version. */
  public boolean hasGainedSince(long earlier) {
    return created > earlier || relations.stream().anyMatch(each -> each.version() > earlier);
  }

  public boolean isTag() {
    return tagging.isPresent();
  }

  public DatasetEntry recording(Optional<SimulationRecord> run) {
    return new DatasetEntry(
        name,
        owner,
        relations,
        created,
        version,
        lastDrop,
        run,
        lastViewDrop,
        intermediates,
        tagging,
        lastAppend);
  }

  /** Its next version, which lacks one relation. */
  public DatasetEntry without(String relation, long next) {
    return keeping(name -> !name.equals(relation), next);
  }

  /** Its next version, which has only these relations. */
  public DatasetEntry keeping(Predicate<String> stays, long next) {
    List<StoredRelation> rest = relations.stream().filter(each -> stays.test(each.name())).toList();
    Optional<SimulationRecord> kept =
        simulation
            .filter(run -> rest.stream().anyMatch(stored -> run.describes(stored.name())))
            .map(run ->
                run.dropping(
                    relations.stream().map(StoredRelation::name).filter(stays.negate()).toList()));
    return new DatasetEntry(
        name,
        owner,
        rest,
        created,
        next,
        next,
        kept,
        lastViewDrop,
        intermediates,
        tagging,
        lastAppend);
  }

  /** Its next version, which has no cached views. */
  public DatasetEntry withoutViews(long next) {
    return new DatasetEntry(
        name,
        owner,
        relations,
        created,
        next,
        lastDrop,
        simulation,
        next,
        intermediates,
        tagging,
        lastAppend);
  }

  public Optional<StoredRelation> find(String relation) {
    var wanted = new StoredRelation(RelationSchema.ofNumbers(relation), 0, RowOrigin.UNRECORDED);
    int at = Collections.binarySearch(relations, wanted, BY_NAME);
    return at < 0 ? Optional.empty() : Optional.of(relations.get(at));
  }

  /** The numbers that its relations' recipes have, for those that were saved. */
  public List<Long> recipes() {
    return relations.stream().map(StoredRelation::created).distinct().toList();
  }

  public List<Long> tables() {
    return allRelations().stream().flatMap(stored -> stored.allTables().stream()).toList();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.DATASET, name);
  }
}
