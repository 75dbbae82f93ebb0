package org.accrete.compiler.planner;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.incremental.ViewMaintenance;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.lowering.ErrorCheck;
import org.accrete.compiler.planner.lowering.ProgramLowering;
import org.accrete.compiler.planner.lowering.RuleLowering;
import org.accrete.compiler.planner.order.SortPlanner;
import org.accrete.compiler.planner.passes.CacheStoredChecks;
import org.accrete.compiler.planner.stage.FusedJoinOrder;
import org.accrete.compiler.planner.stage.FusedStores;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Window;

/**
 * Plans all strata of a query at once, as a {@link FusedPlan}. Unlike {@link Planner} it sees no
 * derived row, so the plan is good for as long as the tables that it reads are the query's.
 *
 * <p>A fused plan never fails a query. It evaluates every assertion, and checks every rule whose
 * errors the optimised program could miss. If any of those finds a row, or an operation fails, the
 * query is run in stages, and they decide.
 */
public final class FusedPlanner {
  /** What {@code .pragma "disable-passes"} calls it. */
  public static final String NAME = "fuse-strata";

  /** A relation is fetched whole if it has no more than this fraction of the budget. */
  private static final int BUDGET_PER_WHOLE_RELATION = 8;

  /** A longer program would take longer to plan twice than fusing could save. */
  private static final int MOST_PARTS = 8_000;

  /**
   * A plan whose recursions grow large is given up anyway. Taking them to stay small has every
   * check and aggregate read only what they visit.
   */
  private static final long RECURSION_ROWS = 128;

  /** A plan, or the reason why there is none. */
  public sealed interface Result {}

  /** The query must scan a large relation, or needs an operator that only stages have. */
  public record NeedsStages(String reason) implements Result {}

  /**
   * A fused plan.
   *
   * @param indexBuilds by {@linkplain FusedPlan.Unindexed unindexed} store, the stage that would
   *     build an index or a view for it
   */
  public record Planned(FusedPlan plan, Map<Integer, NextAction.Run> indexBuilds)
      implements Result {}

  private final QueryTemplate template;
  private final PlanningContext context;
  private final long wholeRows;
  private final LogicalPlan logical;
  private final ProgramStatistics statistics;
  private final Worklist worklist;

  /** The relations that need no deriving: inputs, cached views, and columns of large ones. */
  private final Map<String, RelationStats> finished = new LinkedHashMap<>();

  private final List<Definition> views = new ArrayList<>();
  private final List<Definition> lackingViews = new ArrayList<>();
  private final List<String> checks = new ArrayList<>();
  private final List<FusedPlan.Totals> totals = new ArrayList<>();
  private final StageBuilder stage = new StageBuilder();
  private final Map<String, Integer> levelByRelation = new HashMap<>();
  private final Map<Integer, Integer> levelByStore = new HashMap<>();

  private FusedPlanner(QueryTemplate template, PlanningContext real, long budgetRows) {
    this.template = template;
    context = real.with(template.standIns(), real.thresholds().withRecursionRows(RECURSION_ROWS));
    wholeRows = budgetRows / BUDGET_PER_WHOLE_RELATION;
    logical =
        new LogicalPlan(
            SortPlanner.withoutFinalLimits(template.program()),
            context,
            List.of("match-components", "correlate-counts"));
    statistics = logical.statisticsWithTombstones();
    worklist = logical.worklist();
  }

  /** Whether it is worth planning the query at all. This takes next to no time. */
  public static boolean mayBeSmall(
      Program program, Map<String, List<RowBlock>> supplied, long budgetRows) {
    long givenRows =
        program.facts().size()
            + supplied.values().stream().flatMap(List::stream).mapToLong(RowBlock::rows).sum();
    return budgetRows > 0
        && givenRows <= budgetRows / BUDGET_PER_WHOLE_RELATION
        && program.strata().stream().noneMatch(Stratum::isOrdered)
        && !program.disabledPasses().contains(NAME)
        && program.disabledPasses().stream().allMatch(name -> Planner.passNames().contains(name))
        && program.relations().size()
                + program.rules().stream()
                    .mapToLong(rule -> parts(Lists.plus(rule.body(), rule.head())))
                    .sum()
            <= MOST_PARTS;
  }

  private static long parts(List<Literal> literals) {
    long parts = literals.size();
    for (Literal literal : literals) {
      parts +=
          literal instanceof Literal.Aggregate aggregate
              ? parts(aggregate.body()) + termsIn(aggregate.value().stream().toList())
              : termsIn(literal.terms());
    }
    return parts;
  }

  private static long termsIn(List<Term> terms) {
    long count = terms.size();
    for (Term term : terms) {
      count += term instanceof Term.Apply apply ? termsIn(apply.operands()) : 0;
    }
    return count;
  }

  /**
   * Plans for every instance of the template.
   *
   * @param context with no table of the query's own; its supplied rows are not looked at
   * @param budgetRows how many stored rows a small query may read
   */
  public static Result plan(QueryTemplate template, PlanningContext context, long budgetRows) {
    if (template.program().strata().stream().anyMatch(Stratum::isOrdered)) {
      return new NeedsStages("it aggregates or negates within a recursion");
    }
    try {
      return new FusedPlanner(template, context, budgetRows).plan();
    } catch (RuleLowering.TooManyCases _) {
      return new NeedsStages("a rule has too many cases");
    }
  }

  /** A line for {@code explain}, unless the query is not even tried. */
  public static String explain(Program program, PlanningContext context, long budgetRows) {
    if (context.saving().isPresent() || !mayBeSmall(program, context.supplied(), budgetRows)) {
      return "";
    }
    return switch (plan(
        QueryTemplate.of(program, context.supplied()).template(), context, budgetRows)) {
      case NeedsStages(String reason) -> "It is not a small query, since " + reason + ".\n";
      case Planned _ -> "It is first tried as a small query, which needs none of these stages.\n";
    };
  }

  private Result plan() {
    if (template.givenRows().keySet().stream()
        .flatMap(name -> Stream.of(name, ProgramLowering.givenName(name)))
        .anyMatch(name ->
            logical.statistics().input(name).isPresent() && statistics.input(name).isEmpty())) {
      return new NeedsStages("it adds facts to a relation that has lost rows");
    }
    LogicalProgram program = withoutFinished(withChecks());
    List<Clause> clauses =
        program.needed().stream().flatMap(each -> each.clauses().stream()).toList();
    if (!program.strata().stream().allMatch(FusedPlanner::isFusible)) {
      return new NeedsStages("it needs an operator that only stages have");
    } else if (clauses.stream().mapToLong(clause -> clause.body().size()).sum() > MOST_PARTS) {
      return new NeedsStages("its rules are too long");
    }
    finished
        .keySet()
        .retainAll(
            clauses.stream()
                .flatMap(each -> each.relationsRead().stream())
                .collect(Collectors.toSet()));
    Map<String, RelationStats> probed = new HashMap<>(finished);
    probed.values().removeIf(stats -> !isLarge(stats));
    if (!probed.values().stream().allMatch(RelationStats::isShared)) {
      return new NeedsStages("it adds facts to a large relation");
    }
    FusedStores stores = new FusedStores(probed, clauses, context);
    lackingViews.forEach(view -> stores.addLacking(view.name()));
    finished.forEach((name, stats) -> {
      if (!isLarge(stats)) {
        stores.addWhole(name, stats);
      }
    });
    for (LogicalProgram.Stratum stratum : program.strata()) {
      if (!add(stratum, stores)) {
        return new NeedsStages(
            "it scans a large relation for "
                + StageBuilder.displayName(stratum.names().getFirst()));
      }
    }
    return new Planned(assemble(stores), indexBuilds(stores));
  }

  private LogicalProgram withChecks() {
    List<Definition> definitions = new ArrayList<>();
    logical.program().allStrata().forEach(stratum -> definitions.addAll(stratum.definitions()));
    template.program().relations().stream()
        .filter(relation -> relation.assertion().isPresent())
        .forEach(relation -> checks.add(relation.name()));
    Set<Integer> unwitnessed = logical.rulesToCheck();
    for (Rule rule : logical.rules()) {
      if (unwitnessed.contains(rule.number())) {
        LogicalProgram check = ErrorCheck.of(rule, statistics);
        definitions.addAll(check.needed());
        checks.addAll(check.answers());
      }
    }
    LogicalProgram program =
        new LogicalProgram(definitions, Lists.concat(logical.answers(), checks));
    statistics.update(program);
    program = new CacheStoredChecks(checks, this::isLarge).apply(program, statistics);
    statistics.update(program);
    return program;
  }

  private LogicalProgram withoutFinished(LogicalProgram program) {
    List<Definition> derived = new ArrayList<>();
    // A view of these would be one of the stand-ins' rows, and not of the query's.
    Set<String> ofGivenRows = new HashSet<>();
    template
        .givenRows()
        .keySet()
        .forEach(name -> ofGivenRows.addAll(List.of(name, ProgramLowering.givenName(name))));
    for (Definition definition : program.needed()) {
      for (String read : definition.relationsRead()) {
        statistics.input(read).ifPresent(stats -> finished.put(read, stats));
      }
      if (!Collections.disjoint(ofGivenRows, definition.relationsRead())) {
        ofGivenRows.add(definition.name());
      }
      if (definition.types().isEmpty()
          && definition.role() instanceof Seal.Cached
          && !ofGivenRows.contains(definition.name())) {
        worklist.define(definition);
        views.add(definition);
        if (!context.sealed().containsKey(definition.name())) {
          lackingViews.add(definition);
          continue;
        }
      }
      Optional<RelationStats> stored =
          !ofGivenRows.contains(definition.name()) && mayBeStored(definition)
              ? worklist
                  .need(definition.name())
                  .filter(stats -> stats.isShared() || stats.rows() == 0)
              : Optional.empty();
      stored.ifPresentOrElse(
          stats -> finished.put(definition.name(), stats),
          () ->
              derived.add(
                  definition.rewriteClauses(
                      clause -> Simplifier.simplify(clause, finished).stream().toList())));
    }
    // What only a dropped clause reads must still be derived if it may fail.
    List<String> fallible =
        derived.stream()
            .map(Definition::name)
            .filter(name -> statistics.mayFail(program.definition(name)))
            .toList();
    return new LogicalProgram(derived, Lists.concat(program.answers(), fallible));
  }

  private boolean mayBeStored(Definition definition) {
    return context.sealed().containsKey(definition.name())
        || ViewMaintenance.isComplete(definition, context)
        || (!logical.answers().contains(definition.name())
            && finished.keySet().containsAll(definition.relationsRead())
            && definition.relationsRead().stream().map(finished::get).anyMatch(this::isLarge)
            && definition.clauses().stream().allMatch(clause -> clause.projected().isPresent()));
  }

  private boolean isLarge(RelationStats stats) {
    return stats.tables().stream().mapToLong(table -> table.statistics().rows()).sum() > wholeRows;
  }

  private static boolean isFusible(LogicalProgram.Stratum stratum) {
    Definition.Method method = stratum.definitions().getFirst().method();
    boolean groups =
        !stratum.isRecursive()
            && (method instanceof Definition.GroupBy || method instanceof Definition.RunningTotal);
    return (groups || stratum.isPlain())
        && stratum.definitions().stream().noneMatch(each -> each.form() instanceof Definition.Keyed)
        && stratum.clauses().stream()
            .flatMap(clause -> clause.body().stream())
            .noneMatch(Goal.Subquery.class::isInstance);
  }

  /** Strata that do not depend on each other share a level, and so their round trips. */
  private boolean add(LogicalProgram.Stratum stratum, FusedStores stores) {
    int level =
        stratum.inputs().stream()
            .mapToInt(name -> levelByRelation.getOrDefault(name, -1) + 1)
            .max()
            .orElse(0);
    for (Definition definition : stratum.definitions()) {
      levelByStore.put(
          stores.add(definition.name(), definition.types(), definition.merge()), level);
      levelByRelation.put(definition.name(), level);
    }
    for (Clause clause : stratum.clauses()) {
      List<Goal.Match> growing = clause.matches(stratum.names());
      Supplier<FusedJoinOrder> order = () -> new FusedJoinOrder(clause, stores, statistics);
      if (growing.isEmpty() && !order.get().addOnce(stage)) {
        return false;
      }
      growing.forEach(match -> order.get().addFiredBy(match, stage));
    }
    Definition first = stratum.definitions().getFirst();
    if (first.method() instanceof Definition.GroupBy groupBy) {
      addReduction(first, groupBy, stores, level);
    } else if (first.method()
        instanceof Definition.RunningTotal(int columns, var order, long limit)) {
      totals.add(
          new FusedPlan.Totals(
              level + 1,
              stores.storeOf(first.name()),
              stores.add(first.name(), first.types(), Store.Merge.SET),
              new Window.RunningTotal(columns, order, limit, false)));
    }
    return true;
  }

  /** Lists the groups as the rows are derived, and reduces each group's rows in the next level. */
  private void addReduction(
      Definition relation, Definition.GroupBy groupBy, FusedStores stores, int level) {
    List<Integer> key = Lists.upTo(groupBy.columns());
    List<Type> keyTypes = relation.types().subList(0, key.size());
    List<Binding> bindings = key.stream().map(column -> new Binding(column, column)).toList();
    int row = key.size();
    int value = row + 1;
    int result = row + 2;
    int code = row + 3;
    boolean counts = groupBy.function() == Reduction.Function.COUNT;
    int rows = stores.storeOf(relation.name());
    Step members =
        stores.probe(
            relation.name(),
            key,
            counts ? List.of() : List.of(new Binding(relation.types().size() - 1, value)));
    String groupsName = "groups of " + relation.name() + RelationNames.SUFFIX + "fused";
    int groups = stores.add(groupsName, keyTypes, Store.Merge.SET);
    addPipeline(keyTypes, new Source.Fired(rows, bindings), List.of(new Step.Emit(groups, key)));
    List<Type> reduced = relation.sealedTypes();
    int results = stores.add(relation.name(), reduced, Store.Merge.SET);
    addPipeline(
        Lists.concat(keyTypes, List.of(Type.NUMBER, groupBy.type(), reduced.get(row), Type.NUMBER)),
        Source.Literal.UNIT,
        List.of(
            stores.probe(groupsName, List.of(), bindings),
            new Step.Aggregate(
                Step.Aggregate.Function.valueOf(groupBy.function().name()),
                List.of(members),
                row,
                counts ? row : value,
                result),
            new Step.Compute(code, Expressions.number(0)),
            new Step.Emit(results, Lists.concat(key, List.of(result, code)))));
    levelByStore.put(groups, level);
    levelByStore.put(results, level + 1);
    levelByRelation.put(relation.name(), level + 1);
  }

  private void addPipeline(List<Type> registers, Source source, List<Step> steps) {
    stage.add(
        new Pipeline(Clause.NO_RULE, registers, source, steps),
        Collections.nCopies(registers.size(), "value"));
  }

  private FusedPlan assemble(FusedStores stores) {
    Map<String, Integer> given = new TreeMap<>();
    for (String relation : template.givenRows().keySet()) {
      Stream.of(ProgramLowering.givenName(relation), relation)
          .filter(name -> finished.containsKey(name) && statistics.input(name).isPresent())
          .forEach(name -> given.put(relation, stores.storeOf(name)));
    }
    Map<String, Integer> answers = new LinkedHashMap<>();
    Lists.without(logical.answers(), checks)
        .forEach(name -> answers.put(name, stores.storeOf(name)));
    List<Pipeline> pipelines = stage.pipelines();
    return new FusedPlan(
        new StagePlan(
            String.join(", ", answers.keySet()) + FusedPlan.TITLE_ENDING,
            List.of(),
            stores.stores(),
            pipelines),
        pipelines.stream()
            .map(each ->
                requireNonNull(levelByStore.get(((Step.Emit) each.steps().getLast()).store())))
            .toList(),
        stores.fetches(),
        List.copyOf(totals),
        given,
        checks.stream().map(stores::storeOf).toList(),
        answers,
        template.program().relations().stream()
            .filter(SortPlanner::isSorted)
            .collect(Collectors.toMap(Relation::name, Relation::ordering)));
  }

  private Map<Integer, NextAction.Run> indexBuilds(FusedStores stores) {
    Map<Integer, NextAction.Run> builds = new TreeMap<>();
    stores
        .wanted()
        .forEach((store, index) -> {
          StageBuilder build = new StageBuilder();
          build.build(index);
          builds.put(store, run(build));
        });
    for (Definition view : lackingViews) {
      Worklist own = logical.worklist();
      views.forEach(own::define);
      own.need(view.name());
      StageBuilder build = own.stage();
      // The next attempt is planned afresh, and would not see a table of the query's own.
      if (build.plan().stores().stream()
          .flatMap(store -> store.seal().stream())
          .allMatch(seal -> seal.role() instanceof Seal.Cached)) {
        builds.put(stores.storeOf(view.name()), run(build));
      }
    }
    return builds;
  }

  private static NextAction.Run run(StageBuilder build) {
    return new NextAction.Run(build.plan(), build.state(), List.of(), List.of());
  }
}
