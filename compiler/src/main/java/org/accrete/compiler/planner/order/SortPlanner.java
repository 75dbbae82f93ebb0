package org.accrete.compiler.planner.order;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Window;

/**
 * Sorts an output: each partition is sent one range of its rows, and seals them in order. Rules
 * read the relation as it was derived, and only clients read this table.
 */
public final class SortPlanner {
  private SortPlanner() {}

  /** The name of the table that is the relation's answer. */
  public static String answerOf(Relation relation) {
    return isSorted(relation) ? RelationNames.helper(relation.name(), "sorted") : relation.name();
  }

  public static boolean isSorted(Relation relation) {
    return relation.isOutput() && relation.ordering().isSorted();
  }

  /** For one node, which can cut short a sorted output that no rule reads. */
  public static Program withoutFinalLimits(Program program) {
    Set<String> read =
        program.rules().stream()
            .flatMap(rule -> rule.body().stream())
            .flatMap(Literal::relations)
            .collect(Collectors.toSet());
    List<Relation> relations =
        program.relations().stream()
            .map(each ->
                isSorted(each) && !read.contains(each.name())
                    ? new Relation(
                        each.name(),
                        each.columns(),
                        each.mark(),
                        each.inputs(),
                        each.outputs(),
                        each.printSize(),
                        each.assertion())
                    : each)
            .toList();
    return new Program(
        relations,
        program.rules(),
        program.facts(),
        program.strata(),
        program.parameters(),
        program.disabledPasses(),
        program.warnings());
  }

  /** Tells the worklist how to derive the answer of a sorted relation. */
  public static void enter(Relation relation, Worklist worklist) {
    worklist.defineLater(
        answerOf(relation),
        () -> {
          Optional<RelationStats> rows = worklist.need(relation.name());
          Splitters splitters = new Splitters(0, relation.ordering().keys());
          Clause all = Clause.copying("", relation.name(), relation.readTypes());
          if (rows.isPresent()
              && splitters.sample(List.of(all), new Helpers(worklist, relation.name()))) {
            Expression place =
                splitters.rangeOf(
                    all.head().variables(), worklist.context().partitions(), SortPlanner::placeOf);
            worklist.defineByPlan(
                answerOf(relation), stage -> layOut(relation, rows.get(), place, stage));
          }
        });
  }

  /** A number whose hash rises with the range, as the partitions' hashes do. */
  private static long placeOf(long range, long ranges) {
    long width = Long.divideUnsigned(-1, ranges);
    return Hashing.invert(range * width + (width >>> 1));
  }

  private static void layOut(
      Relation relation, RelationStats rows, Expression place, StageBuilder stage) {
    List<Type> types = relation.readTypes();
    Seal seal =
        new Seal(
                answerOf(relation),
                List.of(),
                new Seal.Output(relation.name(), true),
                Optional.empty())
            .with(new Window.Sort(relation.ordering().keys()));
    int store =
        stage.add(
            new Store(
                "order of " + relation.name(),
                types,
                Merge.COLLECT,
                new Route.Anywhere(),
                List.of(),
                Optional.of(seal)),
            (double) rows.rows());
    List<Integer> row = Lists.upTo(types.size());
    List<Step> steps =
        List.of(
            new Step.Compute(row.size(), place),
            new Step.Exchange(new Route.Hashed(List.of(row.size()))),
            new Step.Emit(store, row));
    for (Source source :
        stage.scan(rows, row.stream().map(column -> new Binding(column, column)).toList())) {
      stage.add(
          new Pipeline(Clause.NO_RULE, Lists.plus(types, Type.NUMBER), source, steps),
          Lists.plus(relation.columns().stream().map(Relation.Column::name).toList(), "range"));
    }
  }
}
