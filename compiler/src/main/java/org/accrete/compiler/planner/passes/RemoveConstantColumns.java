package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Store.Merge;

/**
 * Removes the key columns of a derived relation that can hold only one value. Such a column widens
 * every row, and looks to the join order like a key when it is none.
 */
final class RemoveConstantColumns implements Pass {
  /**
   * A relation without some columns.
   *
   * @param constants by the column of the wide relation
   */
  private record Narrowed(String name, Map<Integer, Expression> constants) {
    Atom of(Atom wide) {
      List<Integer> kept = Lists.without(wide.columns(), constants.keySet());
      List<Integer> moved =
          kept.stream()
              .map(column ->
                  column - (int) constants.keySet().stream().filter(gone -> gone < column).count())
              .toList();
      return new Atom(name, moved, wide.at(kept));
    }

    /** What the atom's arguments in the removed columns must be. */
    List<Goal> conditions(Atom wide) {
      return constants.entrySet().stream()
          .filter(each -> wide.columns().contains(each.getKey()))
          .<Goal>map(each -> new Goal.Define(wide.at(each.getKey()), each.getValue()))
          .toList();
    }
  }

  /** Each clause keeps its rule, and finds the same rows in a narrower relation. */
  @Override
  public boolean preservesErrors() {
    return true;
  }

  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    RelationNames names = program.newNames();
    Map<String, Narrowed> narrowed = new HashMap<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      for (Definition relation :
          stratum.isPlain() ? stratum.definitions() : List.<Definition>of()) {
        Map<Integer, Expression> constants = constantsOf(relation, statistics);
        if (relation.form() instanceof Definition.Free && !constants.isEmpty()) {
          narrowed.put(
              relation.name(), new Narrowed(names.next("narrowed %s", relation.name()), constants));
        }
      }
    }
    List<Definition> changed = new ArrayList<>();
    for (Definition relation : narrowed.isEmpty() ? List.<Definition>of() : program.needed()) {
      Definition reading = relation.rewriteClauses(clause -> List.of(narrow(clause, narrowed)));
      Narrowed own = narrowed.get(relation.name());
      if (own == null) {
        changed.add(reading);
        continue;
      }
      changed.add(
          Definition.of(
              relation.merge(),
              reading.clauses().stream()
                  .map(clause -> clause.with(own.of(clause.head()), clause.body()))
                  .toList()));
      Clause copy = Clause.copying(relation.name(), relation.name(), relation.sealedTypes());
      changed.add(Definition.of(Merge.SET, List.of(narrow(copy, narrowed))));
    }
    LogicalProgram result = program.with(changed);
    ProgramStatistics updated = statistics.update(result);
    return changed.isEmpty()
        ? program
        : result.rewriteClauses(clause -> List.of(Normalize.normalize(clause, updated)));
  }

  private static Map<Integer, Expression> constantsOf(
      Definition relation, ProgramStatistics statistics) {
    Map<Integer, Expression> constants = new TreeMap<>();
    for (int column : relation.keyColumns()) {
      Type type = relation.types().get(column);
      if (type == Type.NUMBER || type == Type.UNSIGNED) {
        statistics
            .bounds(relation.name(), column)
            .onlyValue()
            .ifPresent(value -> constants.put(column, new Expression.Constant(value, type)));
      }
    }
    return constants;
  }

  /** A negation reads the narrow relation only if it asks for the very constants. */
  private static Clause narrow(Clause clause, Map<String, Narrowed> narrowed) {
    List<Goal> body = new ArrayList<>();
    for (Goal goal : clause.body()) {
      Narrowed read = goal.relation().map(narrowed::get).orElse(null);
      if (read != null && goal instanceof Goal.Match(Atom atom)) {
        body.add(new Goal.Match(read.of(atom)));
        body.addAll(read.conditions(atom));
      } else if (read != null
          && goal instanceof Goal.Absent(Atom atom)
          && clause.body().containsAll(read.conditions(atom))) {
        body.add(new Goal.Absent(read.of(atom)));
      } else {
        body.add(goal);
      }
    }
    return clause.with(clause.head(), List.copyOf(body));
  }
}
