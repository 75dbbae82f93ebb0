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
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/** The relations that one {@link Maintenance} makes up, and the deltas that it has finished. */
final class Workspace {
  private final Worklist worklist;
  private final Consumer<LogicalProgram.Stratum> registrar;
  private final String suffix;
  private final Unfolding unfolding;
  private final Map<String, Delta> deltas = new HashMap<>();

  /** Workspaces with the same {@code scope} must derive the same, since they share their tables. */
  Workspace(Worklist worklist, Consumer<LogicalProgram.Stratum> registrar, String scope) {
    this.registrar = registrar;
    this.worklist = worklist;
    suffix = StageBuilder.version(scope);
    unfolding = new Unfolding(worklist::known, worklist::define);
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

  /** Defines a stratum, whose clauses may read virtual relations and may have any head's name. */
  void define(List<Definition> stratum) {
    List<String> names = stratum.stream().map(Definition::name).toList();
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
      registrar.accept(new LogicalProgram.Stratum(unfolded));
    }
  }

  static Definition set(String name, List<Type> types, List<Clause> clauses) {
    return new Definition(name, types, Merge.SET, new Definition.Free(), clauses);
  }
}
