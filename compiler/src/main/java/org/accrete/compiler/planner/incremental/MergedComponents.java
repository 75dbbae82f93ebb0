package org.accrete.compiler.planner.incremental;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * Finds the labels that new links change, without walking the old ones. A label is one of its
 * component's vertices, so a link from a vertex to its former label stands for that whole
 * component. The components of those links and the new ones say which labels give way to which.
 */
final class MergedComponents {
  private MergedComponents() {}

  static boolean applies(KeptRelation labels) {
    return labels.definition().method() instanceof Definition.Components operator
        && operator.provenSymmetric()
        && operator.seeds().isEmpty()
        && labels.types().size() == 2
        && labels.workspace().isEmpty(labels.workspace().delta(operator.links()).lost());
  }

  /** Defines the present label of every vertex that may have another, or needs what comes first. */
  static boolean define(KeptRelation labels, String name) {
    Workspace workspace = labels.workspace();
    Variables variables = new Variables();
    Register vertex = variables.named("vertex", labels.types().getFirst());
    Register other = variables.named("other", vertex.type());
    Register label = variables.named("label", vertex.type());
    Clause labelling = new Clause(Clause.NO_RULE, variables, Atom.of("", vertex, label), List.of());

    var operator = (Definition.Components) labels.definition().method();
    String added = workspace.delta(operator.links()).gained();
    String touched =
        workspace.defineSet(
            labels.name("touched vertices of"),
            labels.types(),
            List.of(
                labelling.and(
                    Goal.match(added, vertex), Goal.match(labels.before(), vertex, label))));
    String links =
        workspace.defineSet(
            labels.name("contracted links of"),
            labels.types(),
            List.of(
                labels.rowsOf(added),
                labels.rowsOf(touched),
                labelling.and(Goal.match(touched, label, vertex))));
    String merged = labels.name("merged");
    List<Clause> propagation =
        List.of(
            labelling.deriving("", List.of(vertex, vertex)).and(Goal.match(links, vertex)),
            labelling.and(Goal.match(merged, other, label), Goal.match(links, other, vertex)));
    workspace.define(
        List.of(
            labels
                .definition()
                .renamedTo(merged, propagation)
                .by(new Definition.Components(links, Optional.empty(), true, false, 0))));

    String renamed =
        workspace.defineSet(
            labels.name("changed labels of"),
            labels.types(),
            List.of(
                labelling.and(
                    Goal.match(touched, other, vertex),
                    Goal.match(merged, vertex, label),
                    new Goal.Test(Expressions.numeric(ScalarOperator.NOT_EQUAL, vertex, label)))));
    if (!workspace.worklist().needAll(List.of(touched, merged, renamed))) {
      return false;
    }
    Clause relabelling =
        labelling.and(
            Goal.match(renamed, other, label), Goal.match(labels.before(), vertex, other));
    workspace.defineSet(name, labels.types(), List.of(labels.rowsOf(merged), relabelling));
    return true;
  }
}
