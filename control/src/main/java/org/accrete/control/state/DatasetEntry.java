package org.accrete.control.state;

import java.util.List;
import java.util.Optional;
import org.accrete.core.rows.RelationSchema;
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
    @Tag(8) long lastViewDrop)
    implements CatalogueEntry {
  /**
   * A relation.
   *
   * @param tables its segments, oldest first. A load adds one, and a {@link Rewrite} joins some.
   * @param created the version at which it was loaded, saved or replaced. Since then it has only
   *     gained rows. If it was saved, its {@link RecipeEntry} has this number.
   * @param version that at which its rows last changed
   * @param loadedRows how many rows it was given, repeats included
   * @param clusterBy the column that its owner chose as its key, if any
   * @param wasComputed whether a stage made its first table, in a format that kept no recipes
   */
  public record StoredRelation(
      @Tag(1) RelationSchema schema,
      @Tag(2) List<Long> tables,
      @Tag(3) long created,
      @Tag(4) long version,
      @Tag(5) long loadedRows,
      @Tag(6) Optional<Integer> clusterBy,
      @Tag(7) boolean wasComputed) {
    public StoredRelation(RelationSchema schema, List<Long> tables, long created, long version) {
      this(schema, tables, created, version, 0, Optional.empty(), false);
    }

    public String name() {
      return schema.relation();
    }

    public StoredRelation withoutRecipe() {
      return new StoredRelation(schema, tables, 0, version, loadedRows, clusterBy, wasComputed);
    }

    public StoredRelation createdAt(long next) {
      return new StoredRelation(schema, tables, next, next, loadedRows, clusterBy, wasComputed);
    }

    /** The same rows, in other tables. */
    public StoredRelation in(List<Long> segments) {
      return new StoredRelation(
          schema, segments, created, version, loadedRows, clusterBy, wasComputed);
    }

    public StoredRelation grownBy(long rows, long next) {
      return new StoredRelation(
          schema, tables, created, next, loadedRows + rows, clusterBy, wasComputed);
    }

    public StoredRelation clusteredBy(int column) {
      return new StoredRelation(
          schema, tables, created, version, loadedRows, Optional.of(column), wasComputed);
    }
  }

  /** A data set that has no relations yet. */
  public static DatasetEntry empty(String name, String owner, long version) {
    return new DatasetEntry(
        name, owner, List.of(), version, version, version, Optional.empty(), version);
  }

  /** Its next version, in which relations have been added, extended or replaced. */
  public DatasetEntry with(List<StoredRelation> all, long next) {
    return new DatasetEntry(
        name, owner, List.copyOf(all), created, next, lastDrop, simulation, lastViewDrop);
  }

  /** The same version, in which a relation of the same rows takes the place of its namesake. */
  public DatasetEntry withRewritten(StoredRelation same) {
    return with(
        relations.stream().map(each -> each.name().equals(same.name()) ? same : each).toList(),
        version);
  }

  public DatasetEntry recording(Optional<SimulationRecord> run) {
    return new DatasetEntry(name, owner, relations, created, version, lastDrop, run, lastViewDrop);
  }

  /** Its next version, which lacks one relation. */
  public DatasetEntry without(String relation, long next) {
    List<StoredRelation> rest =
        relations.stream().filter(stored -> !stored.name().equals(relation)).toList();
    Optional<SimulationRecord> kept =
        simulation.filter(run -> rest.stream().anyMatch(stored -> run.describes(stored.name())));
    return new DatasetEntry(name, owner, rest, created, next, next, kept, lastViewDrop);
  }

  /** Its next version, which has no cached views. */
  public DatasetEntry withoutViews(long next) {
    return new DatasetEntry(name, owner, relations, created, next, lastDrop, simulation, next);
  }

  public Optional<StoredRelation> find(String relation) {
    return relations.stream().filter(stored -> stored.name().equals(relation)).findAny();
  }

  /** The numbers that its relations' recipes have, for those that were saved. */
  public List<Long> recipes() {
    return relations.stream().map(StoredRelation::created).distinct().toList();
  }

  public List<Long> tables() {
    return relations.stream().flatMap(stored -> stored.tables.stream()).toList();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.DATASET, name);
  }
}
