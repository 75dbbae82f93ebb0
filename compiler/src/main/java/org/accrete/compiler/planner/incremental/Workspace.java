package org.accrete.compiler.planner.incremental;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/** The relations that one {@link Maintenance} makes up, and the deltas that it has finished. */
final class Workspace {
  /** A delta of more clauses is worth a stage, or each of its readers would repeat them all. */
  private static final int MOST_FUSED_CLAUSES = 3;

  private final Worklist worklist;
  private final Consumer<LogicalProgram.Stratum> registrar;
  private final String suffix;
  private final Unfolding unfolding;
  private final Map<String, Delta> deltas = new HashMap<>();
  private final Map<String, Long> suspects = new HashMap<>();

  /** By delta that is not waited for, about how many rows it has. */
  private final Map<String, Long> fused = new HashMap<>();

  private int unfinishedClauses;

  /** Workspaces with the same {@code scope} must derive the same, since they share their tables. */
  Workspace(Worklist worklist, Consumer<LogicalProgram.Stratum> registrar, String scope) {
    this.registrar = registrar;
    this.worklist = worklist;
    suffix = StageBuilder.version(scope);
    unfolding = new Unfolding(worklist);
  }

  Worklist worklist() {
    return worklist;
  }

  String name(String role, String relation) {
    return role
        + " "
        + StageBuilder.displayName(relation)
        + StageBuilder.version(relation + suffix);
  }

  /** Whether the relation is finished, and has no rows. */
  boolean isEmpty(String relation) {
    return worklist.known(relation).filter(stats -> stats.rows() == 0).isPresent();
  }

  /** Of a relation that is finished, or else {@linkplain #fuse fused}. */
  long rows(String relation) {
    return worklist
        .known(relation)
        .map(RelationStats::rows)
        .orElseGet(() -> fused.getOrDefault(relation, 0L));
  }

  /** About how many rows the one of these relations has gained that has gained most. */
  long mostGained(List<String> relations) {
    return relations.stream().mapToLong(name -> rows(delta(name).gained())).max().orElse(0);
  }

  /** Whether joining so many rows again is quicker than waiting for a stage. */
  boolean isSmall(long rows) {
    return rows <= worklist.context().thresholds().broadcastRows();
  }

  /** Needs the relation's suspect rows, and says whether they are finished. */
  boolean needSuspects(String relation, String rows) {
    worklist.need(rows).ifPresent(found -> suspects.put(relation, found.rows()));
    return suspects.containsKey(relation);
  }

  /** How many of its former rows are known to be suspect. */
  long suspects(String relation) {
    return suspects.getOrDefault(relation, 0L);
  }

  /** Those of all the relations that have been defined, and have no table yet. */
  int unfinishedClauses() {
    return unfinishedClauses;
  }

  /**
   * Has the readers of a set of about so many rows unfold it, and so run in the stage that would
   * have derived it. Says whether it has so few clauses that they do.
   */
  boolean fuse(String name, List<Type> types, List<Clause> clauses, long rows) {
    List<Clause> unfolded = unfolding.of(clauses, List.of());
    if (unfolded.isEmpty()
        || unfolded.size() > MOST_FUSED_CLAUSES
        || unfolded.stream().allMatch(clause -> clause.projected().isPresent())) {
      return false;
    }
    defineVirtual(name, types, unfolded);
    fused.put(name, rows);

    return true;
  }

  void markSmall(String relation) {
    unfolding.markSmall(relation);
  }

  Optional<Delta> find(String relation) {
    return Optional.ofNullable(deltas.get(relation));
  }

  Delta delta(String relation) {
    return find(relation).orElseThrow();
  }

  void put(String relation, Delta delta) {
    deltas.put(relation, delta);
  }

  boolean hasChanged(String relation) {
    return !isEmpty(delta(relation).gained()) || !isEmpty(delta(relation).lost());
  }

  String give(String name, List<Type> types, List<? extends RelationSource> rows) {
    worklist.give(new RelationStats(name, types, rows, worklist.context()));
    return name;
  }

  /** Has the first stage build the indexes that later ones would each have to wait for. */
  void prepareIndexes(KeptRelation relation) {
    RelationStats tombstones = worklist.known(relation.tombstones()).orElseThrow();
    List<Integer> columns = Lists.upTo(tombstones.types().size());
    IndexCatalogue indexes = worklist.indexes();
    List.copyOf(indexes.available(worklist.known(relation.segments()).orElseThrow()))
        .forEach(indexes::request);
    for (Table table : tombstones.tables()) {
      indexes.request(
          indexes.available(tombstones).stream()
              .filter(index -> index.key().equals(columns))
              .findFirst()
              .orElseGet(() ->
                  indexes.copiedOrHashed(
                      tombstones,
                      columns,
                      columns,
                      table.key().isEmpty() ? columns : table.key())));
    }
  }

  String nothing(List<Type> types) {
    return give("nothing" + StageBuilder.version(types.toString()), types, List.of());
  }

  /** Has clauses read through these, and not the relation's own table. */
  void unfold(String relation, List<Clause> clauses) {
    unfolding.add(relation, clauses);
  }

  /** A set that is derived only for a reader that cannot be unfolded. */
  String defineVirtual(String name, List<Type> types, List<Clause> clauses) {
    worklist.redefineLater(name, () -> define(List.of(set(name, types, clauses))));
    unfolding.add(name, clauses);
    return name;
  }

  String defineSet(String name, List<Type> types, List<Clause> clauses) {
    define(List.of(set(name, types, clauses)));
    return name;
  }

  /** A set whose table is an index of all its columns, so that a negation need wait for none. */
  String defineIndexed(String name, List<Type> types, List<Clause> clauses) {
    define(List.of(keyed(set(name, types, clauses), types.size())));
    return name;
  }

  /** The set, as a table that is hashed and keyed by so many of its leading columns. */
  static Definition keyed(Definition set, int columns) {
    return columns == 0
        ? set
        : set.as(
            new Definition.Keyed(
                new Seal.Temporary(),
                columns,
                new Route.Hashed(Lists.upTo(columns)),
                Optional.empty()));
  }

  /** Defines a stratum, whose clauses may read virtual relations and may have any head's name. */
  void define(List<Definition> stratum) {
    List<String> names = stratum.stream().map(Definition::name).toList();
    if (worklist.context().sealed().keySet().containsAll(names)) {
      return;
    }
    List<Definition> unfolded =
        stratum.stream()
            .map(each ->
                each.renamedTo(each.name(), unfolding.of(each.clauses(), names)).as(each.form()))
            .toList();
    if (unfolded.stream()
        .flatMap(each -> each.clauses().stream())
        .allMatch(clause -> !clause.matches(names).isEmpty())) {
      stratum.forEach(each -> give(each.name(), each.sealedTypes(), List.of()));
    } else {
      unfinishedClauses += unfolded.stream().mapToInt(each -> each.clauses().size()).sum();
      registrar.accept(new LogicalProgram.Stratum(unfolded));
    }
  }

  static Definition set(String name, List<Type> types, List<Clause> clauses) {
    return new Definition(name, types, Merge.SET, new Definition.Free(), clauses);
  }
}
