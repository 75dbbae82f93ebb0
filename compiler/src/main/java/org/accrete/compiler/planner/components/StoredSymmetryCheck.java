package org.accrete.compiler.planner.components;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * Finds out whether stored links happen to be there in both directions, which no rule can show. A
 * sample rules most directed graphs out. The verdict is kept, unless this query had to derive the
 * links, as from rows less their tombstones.
 */
record StoredSymmetryCheck(Worklist worklist, RelationStats links) {
  private static final long SAMPLE_ONE_IN = 1024;

  /** Empty until it is known. */
  Optional<Boolean> holds() {
    Variables variables = new Variables();
    List<Register> ends = variables.fresh(links.types());
    List<Expression> unordered =
        List.of(ScalarOperator.MIN, ScalarOperator.MAX).stream()
            .<Expression>map(each ->
                new Expression.Apply(
                    each,
                    List.copyOf(ends.subList(ends.size() - 2, ends.size())),
                    links.types().getLast()))
            .toList();
    String sample =
        keep(
            new Clause(
                Clause.NO_RULE,
                variables,
                Atom.of(nameFor("sample"), ends),
                List.of(
                    new Goal.Match(Atom.of(links.name(), ends)),
                    Goal.oneIn(SAMPLE_ONE_IN, unordered))));
    return isMirrored(sample, "one_way_in_sample")
        .flatMap(likely -> likely ? isMirrored(links.name(), "one_way") : Optional.of(false));
  }

  private Optional<Boolean> isMirrored(String pairs, String purpose) {
    Variables variables = new Variables();
    List<Register> ends = variables.fresh(links.types());
    List<Register> reversed = new ArrayList<>(ends);
    Collections.swap(reversed, ends.size() - 2, ends.size() - 1);
    Register found = variables.fresh(Type.NUMBER);
    Clause oneWay =
        new Clause(
            Clause.NO_RULE,
            variables,
            Atom.of(nameFor(purpose), found),
            List.of(
                new Goal.Match(Atom.of(pairs, ends)),
                new Goal.Absent(Atom.of(pairs, reversed)),
                new Goal.Define(found, Expressions.number(1))));
    return worklist.need(keep(oneWay)).map(stats -> stats.rows() == 0);
  }

  /** Other helpers of derived links are named after them too. */
  private String nameFor(String purpose) {
    return RelationNames.helper(
        links.identity(), links.isShared() ? purpose : "symmetry_" + purpose);
  }

  private String keep(Clause clause) {
    Definition check = Definition.of(Merge.SET, List.of(clause));
    return worklist.define(links.isShared() ? check.cached(links.sources()) : check.stored());
  }
}
