package org.accrete.compiler.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.context.Saving;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.compiler.planner.incremental.Maintenance;
import org.accrete.compiler.planner.incremental.SavedChange;
import org.accrete.compiler.planner.incremental.SavedIdentities;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.order.SortPlanner;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Table;

/**
 * Plans a query whose outputs are saved. A fresh run also keeps the intermediate relations that a
 * refresh will need. A refresh continues from those if it can, and stores only what has changed.
 */
final class SavePlanner {
  /** A set that could be virtual is kept if it is so many times smaller than what it is made of. */
  private static final int WORTHWHILE_REDUCTION = 4;

  /** Intermediates may have so many rows for each of the inputs and outputs, or none is kept. */
  private static final int MOST_GROWTH = 2;

  /**
   * Begins the name of an empty table, which records that the query gave up its delta rules and
   * why. If it is lost they are only tried again.
   */
  private static final String GIVEN_UP = "a fresh run, since ";

  private final Program written;
  private final LogicalPlan plan;
  private final LogicalProgram program;
  private final Worklist worklist;
  private final PlanningContext context;
  private final Saving saving;
  private final Map<String, String> identities;
  private final Map<String, List<Table>> former = new TreeMap<>();
  private final Map<Long, Long> formerVersions;
  private final Maintenance maintenance;
  private final Optional<String> obstacle;
  private final SavedTables tables;
  private final Optional<String> setback;
  private Optional<Boolean> isMaintained = Optional.empty();

  /** A query that {@code mayFail} is run afresh, so that it fails just as a fresh run does. */
  static SavePlanner of(
      Program written, LogicalPlan plan, PlanningContext context, boolean mayFail) {
    Optional<String> setback =
        context.sealed().keySet().stream()
            .filter(name -> name.startsWith(GIVEN_UP))
            .map(name -> name.substring(GIVEN_UP.length()))
            .min(Comparator.naturalOrder());
    SavePlanner first = new SavePlanner(written, plan, mayFail, setback);
    if (!first.continues() || first.isMaintained()) {
      return first;
    }
    setback = first.maintenance.setback();
    return setback.isEmpty() ? first : new SavePlanner(written, plan, mayFail, setback);
  }

  /** It has a worklist of its own, in which nothing has been needed yet. */
  SavePlanner(Program written, LogicalPlan plan, boolean mayFail, Optional<String> setback) {
    this.written = written;
    this.plan = plan;
    this.setback = setback;
    worklist = plan.worklist();
    program = plan.optimized();

    context = worklist.context();
    saving = context.saving().orElseThrow();
    formerVersions =
        versionsOf(
            saving.formerInputs().orElse(Map.of()).values().stream()
                .flatMap(List::stream)
                .toList());
    identities = SavedIdentities.of(program, written);
    identities.forEach((name, identity) ->
        Optional.ofNullable(context.stored().get(StoredNames.former(identity)))
            .ifPresent(rows -> former.put(name, rows)));
    maintenance =
        new Maintenance(
            program,
            plan.statistics(),
            earlier(),
            worklist,
            stratum -> StratumRegistrar.enter(stratum, worklist));
    obstacle = mayFail ? Optional.of("a rule may have failed") : setback.or(this::obstacle);
    tables = new SavedTables(worklist);
  }

  Worklist worklist() {
    return worklist;
  }

  boolean continues() {
    return obstacle.isEmpty();
  }

  String explain() {
    return obstacle
        .map(why -> "Everything is computed afresh, since " + why + ".\n")
        .orElseGet(() -> "Only what has changed is computed.\n" + maintenance.explain());
  }

  /** Needs all that must be derived, and says whether it is finished. */
  boolean needRelations() {
    if (continues()) {
      return isMaintained()
          && worklist.needAll(sortedOutputs().map(SortPlanner::answerOf).toList());
    }
    boolean isRecorded = setback.map(this::record).orElse(true);
    return worklist.needAll(Lists.concat(plan.results(), intermediates())) && isRecorded;
  }

  private boolean isMaintained() {
    isMaintained = isMaintained.or(() -> Optional.of(maintenance.advance()));
    return isMaintained.orElseThrow();
  }

  /** Until it is recorded, the tables that showed it are kept. Says whether it is. */
  private boolean record(String reason) {
    if (worklist.needMark(GIVEN_UP + reason)) {
      return true;
    }
    context
        .sealed()
        .forEach((name, table) -> {
          if (!table.isCached()) {
            worklist.need(name);
          }
        });
    return false;
  }

  /** What a refresh tells its user about all that it did not continue. */
  private List<String> notes() {
    String outputs = String.join(", ", saving.outputs());
    return saving.formerInputs().isEmpty()
        ? List.of()
        : obstacle
            .map(why -> List.of("all of " + outputs + " was computed afresh, since " + why))
            .orElseGet(maintenance::wholeStrata);
  }

  /** Once the relations are finished: the query's end, or else it needs the tables to store. */
  Optional<NextAction.Done> finish(Supplier<Map<String, Table>> wholeAnswers) {
    List<Optional<SavedChange>> changes = new ArrayList<>();
    if (continues()) {
      former.forEach((name, segments) ->
          changes.add(tables.changed(target(name, true), segments, maintenance)));
    } else {
      boolean isContinuable = isContinuable();
      Lists.concat(saving.outputs(), isContinuable ? intermediates() : List.of())
          .forEach(name -> changes.add(tables.whole(target(name, isContinuable))));
    }
    if (changes.contains(Optional.<SavedChange>empty())) {
      return Optional.empty();
    }
    List<SavedChange> all = changes.stream().flatMap(Optional::stream).toList();
    Map<String, Table> answers = new TreeMap<>(continues() ? Map.of() : wholeAnswers.get());
    all.stream()
        .filter(each ->
            each.isOutput() && !continues() && !SortPlanner.isSorted(written.relation(each.name())))
        .forEach(each -> answers.replace(each.name(), each.added().orElseThrow()));
    sortedOutputs()
        .forEach(each -> answers.put(each.name(), context.table(SortPlanner.answerOf(each))));
    return Optional.of(new NextAction.Done(answers, all, notes()));
  }

  private Stream<Relation> sortedOutputs() {
    return saving.outputs().stream().map(written::relation).filter(SortPlanner::isSorted);
  }

  private SavedTables.Target target(String name, boolean isContinuable) {
    return new SavedTables.Target(
        name,
        saving.outputs().contains(name),
        Optional.ofNullable(identities.get(name)).filter(_ -> isContinuable));
  }

  private Maintenance.Earlier earlier() {
    Map<String, List<RelationSource.OfTable>> rows = new HashMap<>();
    former.forEach((name, segments) -> rows.put(name, RelationSource.OfTable.stored(segments)));
    return new Maintenance.Earlier(
        relation -> formerVersions.getOrDefault(relation, -1L), rows, checks(), "saved");
  }

  private Optional<String> obstacle() {
    if (former.isEmpty() || !former.keySet().containsAll(saving.outputs())) {
      return Optional.of("the last save left nothing to continue from");
    }
    return written.neededRelations().stream()
        .filter(name -> !hasOnlyGrown(name))
        .map(name -> name + " has been replaced or rewritten")
        .findFirst()
        .or(maintenance::obstacle);
  }

  /** A stored relation that is new to this input must be new to the whole query. */
  private boolean hasOnlyGrown(String input) {
    Map<Long, Long> then =
        versionsOf(saving.formerInputs().orElseThrow().getOrDefault(input, List.of()));
    Map<Long, Long> now =
        versionsOf(Table.spansOf(context.stored().getOrDefault(input, List.of())));
    return Derivation.State.areWithin(then, now)
        && now.keySet().stream()
            .allMatch(each -> then.containsKey(each) == formerVersions.containsKey(each));
  }

  private static Map<Long, Long> versionsOf(List<Table.Span> spans) {
    return spans.stream()
        .collect(Collectors.toMap(Table.Span::relation, Table.Span::lastVersion, Math::min));
  }

  /** Those that a fresh run keeps. It learns whether a set is worth it only by deriving it. */
  private List<String> intermediates() {
    if (StoredNames.spansOfInputs(context.stored()).isEmpty()) {
      return List.of();
    }
    Set<String> unwanted = new HashSet<>(Maintenance.tinyRelations(program, plan.statistics()));
    unwanted.addAll(Lists.concat(saving.outputs(), checks()));
    Set<String> alwaysKept =
        program.strata().stream()
            .filter(stratum -> !Maintenance.canBeVirtual(stratum))
            .flatMap(stratum -> Lists.without(stratum.results(), unwanted).stream())
            .collect(Collectors.toSet());
    return program.strata().stream()
        .filter(stratum ->
            !Maintenance.canBeVirtual(stratum) || isSmallerThanItsInputs(stratum, alwaysKept))
        .flatMap(stratum -> Lists.without(stratum.results(), unwanted).stream())
        .toList();
  }

  private boolean isSmallerThanItsInputs(LogicalProgram.Stratum set, Set<String> alwaysKept) {
    Table table = context.sealed().get(set.names().getFirst());
    return table != null
        && (double) table.statistics().rows()
                * context.thresholds().requiredRatio(WORTHWHILE_REDUCTION)
            <= set.inputs().stream()
                .mapToDouble(name -> rowsOfInput(name, alwaysKept))
                .max()
                .orElse(0);
  }

  /** The table of any other relation may have been dropped by now. */
  private double rowsOfInput(String relation, Set<String> alwaysKept) {
    return Optional.of(relation)
        .filter(alwaysKept::contains)
        .flatMap(worklist::need)
        .map(rows -> (double) rows.rows())
        .orElseGet(() -> plan.statistics().rows(relation));
  }

  /** An error that was met and cleared might count after an append, without being met again. */
  private boolean isContinuable() {
    long stored =
        Maintenance.inputsOf(program, plan.statistics()).stream()
                .mapToLong(RelationStats::rows)
                .sum()
            + rows(saving.outputs());
    return context.errors().isEmpty()
        && rows(intermediates()) <= MOST_GROWTH * stored + PlannerThresholds.DEFAULT.largeRows();
  }

  private long rows(List<String> relations) {
    return relations.stream().mapToLong(name -> worklist.known(name).orElseThrow().rows()).sum();
  }

  private Set<String> checks() {
    return written.relations().stream()
        .filter(each -> each.assertion().isPresent())
        .map(Relation::name)
        .collect(Collectors.toSet());
  }
}
