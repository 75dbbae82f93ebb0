package org.accrete.compiler.planner.components;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;

/**
 * Drops most contacts of cells that have many, where they lie. Every node finds the components of a
 * sample of the contacts. Of the others, only those that join two such components can matter. That
 * is repeated while many are left.
 *
 * <p>Invariant: each round's contacts connect just the cells that the flood's do.
 *
 * @param cells about how many there are
 */
record ContactFiltering(Worklist worklist, ComponentsProblem problem, double cells) {
  /** With so many for each cell, a random graph's giant component has nearly all cells. */
  private static final int SAMPLED_PER_CELL = 2;

  /** The sample is broadcast twice, so with fewer for each cell a round would save nothing. */
  private static final int MOST_KEPT_PER_CELL = 6;

  /**
   * With fewer, a few large cells may still have most contacts, and a thin sample connects those.
   * That is tried from so many for each cell, if every node would take long to read them all.
   */
  private static final int MOST_KEPT_PER_CELL_IF_LARGE = 3;

  /** A node fetches and unites so many in twice the time of a round's two stages. */
  private static final long LARGE_CONTACTS = 64_000_000;

  private static final int CONTACTS_PER_THIN_SAMPLE = 8;

  private static final List<String> NAMES =
      List.of("cell", "other_cell", "position", "component", "other_component");
  private static final List<Integer> ENDS = List.of(0, 1);

  /** About how many rows every node reads in all, if the flood leaves so many contacts. */
  double broadcastRows(long contacts) {
    return Math.clamp((double) contacts, cells, MOST_KEPT_PER_CELL * cells);
  }

  /** The contacts that are left, or else sees to it that the stage brings them nearer. */
  Optional<RelationStats> need(RelationStats contacts) {
    return need(contacts, 1);
  }

  private Optional<RelationStats> need(RelationStats contacts, int round) {
    if (!areMany(contacts.rows()) && !areLarge(contacts.rows(), cells)) {
      return Optional.of(contacts);
    }
    ComponentsProblem named = problem.named("round" + round);
    String sample = named.name("sampled_contacts");
    String left = named.name("contacts_left");
    worklist.defineLater(
        sample, () -> worklist.defineByPlan(sample, stage -> sample(stage, contacts, sample)));
    worklist.defineLater(
        left,
        () ->
            worklist
                .need(sample)
                .ifPresent(sampled ->
                    worklist.defineByPlan(left, stage -> filter(stage, contacts, sampled, left))));
    return worklist
        .need(left)
        .flatMap(fewer ->
            2 * fewer.rows() > contacts.rows() ? Optional.of(fewer) : need(fewer, round + 1));
  }

  private boolean areMany(long contacts) {
    PlanningContext context = worklist.context();
    return contacts > context.thresholds().propagatedEdges() * (double) context.partitions()
        && contacts > context.thresholds().requiredRatio(MOST_KEPT_PER_CELL) * cells;
  }

  static boolean areLarge(long contacts, double cells) {
    return contacts > LARGE_CONTACTS && contacts > MOST_KEPT_PER_CELL_IF_LARGE * cells;
  }

  /** It goes by position, so a pair of cells that meets often is the likelier to be in it. */
  private void sample(StageBuilder stage, RelationStats contacts, String name) {
    long step =
        areMany(contacts.rows())
            ? Math.max(2, (long) ((double) contacts.rows() / (SAMPLED_PER_CELL * cells)))
            : CONTACTS_PER_THIN_SAMPLE;
    Expression remainder =
        Expressions.numeric(ScalarOperator.MODULO, register(Source.Contacts.POSITION), step);
    pipe(
        stage,
        new Source.Contacts(
            read(stage, contacts), Optional.empty(), ComponentsStageBuilder.into(0, 1, 2)),
        new Step.Filter(Expressions.numeric(ScalarOperator.EQUAL, remainder, 0)),
        new Step.Emit(stage.add(store(name), (double) contacts.rows() / (double) step), ENDS));
  }

  private void filter(
      StageBuilder stage, RelationStats contacts, RelationStats sample, String name) {
    Step keep = new Step.Emit(stage.add(store(name), 2.0 * (double) sample.rows()), ENDS);
    long sampled = read(stage, sample);
    pipe(stage, new Source.Scan(sampled, false, ComponentsStageBuilder.into(0, 1)), keep);
    pipe(
        stage,
        new Source.Contacts(
            read(stage, contacts),
            Optional.of(new Relabelling(Optional.of(sampled), Optional.empty())),
            ComponentsStageBuilder.into(0, 1, 2, 3, 4)),
        new Step.Filter(Expressions.numeric(ScalarOperator.NOT_EQUAL, register(3), register(4))),
        keep);
  }

  /**
   * Holds pairs of cells in the partition where they are found. With no key they take a quarter
   * less.
   */
  static Store store(String name) {
    return new Store(
        StageBuilder.displayName(name),
        List.of(Type.NUMBER, Type.NUMBER),
        Store.Merge.COLLECT,
        new Route.Anywhere(),
        List.of(),
        Optional.of(new Seal(name, List.of(), new Seal.Temporary(), Optional.empty())));
  }

  private static long read(StageBuilder stage, RelationStats relation) {
    Table table = relation.tables().getFirst();
    stage.read(table, relation.name());
    return table.id();
  }

  private static Expression register(int number) {
    return new Expression.Register(number, Type.NUMBER);
  }

  private static void pipe(StageBuilder stage, Source source, Step... steps) {
    List<Type> types = NAMES.stream().map(_ -> Type.NUMBER).toList();
    stage.add(new Pipeline(Clause.NO_RULE, types, source, List.of(steps)), NAMES);
  }
}
