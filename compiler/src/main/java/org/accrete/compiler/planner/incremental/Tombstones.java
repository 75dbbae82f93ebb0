package org.accrete.compiler.planner.incremental;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Store.Merge;

/**
 * Has a program leave out the rows that refreshes have taken from its inputs. The optimiser takes
 * such an input for all the rows of its segments. Afterwards the input is defined as the segments
 * less the tombstones, and each clause that looks a row up in the one checks it against the other.
 */
public final class Tombstones {
  private final Map<String, RelationStats> inputs = new LinkedHashMap<>();
  private final List<Definition> definitions = new ArrayList<>();

  public Tombstones(Collection<RelationStats> given, PlanningContext context) {
    for (RelationStats input : given) {
      if (of(input, context).isEmpty()) {
        inputs.put(input.name(), input);
      } else {
        List<Clause> clauses = new ArrayList<>();
        for (RelationSource source : input.rowSources()) {
          String suffix = RelationNames.SUFFIX + clauses.size();
          var rows =
              new RelationStats(input.name() + suffix, input.types(), List.of(source), context);
          var removed =
              new RelationStats(
                  "tombstones of " + rows.name(), input.types(), of(source, context), context);
          List.of(rows, removed).forEach(each -> inputs.put(each.name(), each));
          clauses.add(
              Clause.difference(
                  input.name(),
                  rows.name(),
                  removed.rows() == 0 ? List.of() : List.of(removed.name()),
                  input.types()));
        }
        definitions.add(Definition.of(Merge.SET, clauses));
      }
    }
  }

  /** Those of all the stored relations that an input reads. */
  public static List<RelationSource> of(RelationStats input, PlanningContext context) {
    return input.rowSources().stream().flatMap(source -> of(source, context).stream()).toList();
  }

  static List<RelationSource> of(RelationSource source, PlanningContext context) {
    return source instanceof RelationSource.OfTable table && !table.segments().isEmpty()
        ? List.copyOf(
            RelationSource.OfTable.stored(context.tombstonesOf(table.segments().getFirst())))
        : List.of();
  }

  /** The inputs of a program to which this has been applied. */
  public Map<String, RelationStats> inputs() {
    return inputs;
  }

  /** Those of the inputs that have tombstones. */
  public List<Definition> definitions() {
    return definitions;
  }

  public LogicalProgram applyTo(LogicalProgram program) {
    if (definitions.isEmpty()) {
      return program;
    }
    List<Definition> changed = new ArrayList<>(definitions);
    Unfolding unfolding = new Unfolding(changed::add);
    definitions.forEach(input -> unfolding.add(input.name(), input.clauses()));
    for (LogicalProgram.Stratum stratum : program.allStrata()) {
      for (Definition relation : stratum.definitions()) {
        changed.add(relation.with(unfolding.of(relation.clauses(), stratum.names())));
      }
    }
    return program.with(changed);
  }
}
