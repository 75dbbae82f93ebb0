package org.accrete.compiler.planner.incremental;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Derives what a program's relations have gained and lost since an earlier query derived them, one
 * stratum after another. Like all planning it remembers nothing between stages: it is made anew
 * each time, and gets as far as the tables that exist allow.
 *
 * <p>Invariant: every name stands for the rows that a fresh run would give it. So the query may at
 * any moment give this up, and go on as a fresh run with the tables that it has.
 *
 * <p>The earlier query must have met no evaluation error. A binding that fails now therefore has a
 * goal that has changed, and some delta rule meets it.
 */
public final class Maintenance {
  /** Delta rules take several stages. So few rows are quicker derived twice and compared. */
  private static final int BROADCAST_ROWS_PER_TINY_ROW = 8;

  /** With more than one new row in so many, a fresh run costs less. */
  private static final int ROWS_PER_NEW_ROW = 4;

  /** Every worker takes heap for each clause of a stage. So many more than a fresh run are safe. */
  private static final int MOST_EXTRA_CLAUSES = 256;

  /** How a stratum's delta is found. */
  private enum Way {
    /** It is derived from the former inputs and from the present ones, which are all tiny. */
    TWICE,
    /** It is a set with no former table, so clauses that read it are unfolded. */
    VIRTUAL,
    /** It is a check, and was empty. */
    CHECKED,
    CONTINUED,
    /** It is derived whole, and compared with its former table. */
    WHOLE
  }

  /**
   * What the earlier query left.
   *
   * @param versions for a stored relation, the last version that it read; below 0 if none
   * @param rows by relation, those that were kept
   * @param checks the relations that were empty because they had to be, and that no rule reads
   * @param identity differs if any of these do
   */
  public record Earlier(
      LongUnaryOperator versions,
      Map<String, List<RelationSource.OfTable>> rows,
      Set<String> checks,
      String identity) {}

  private final LogicalProgram program;
  private final ProgramStatistics statistics;
  private final List<RelationStats> inputs;
  private final Earlier earlier;
  private final Worklist worklist;
  private final Workspace workspace;
  private final InputHistory history;
  private final Set<String> tiny;
  private final Map<String, String> formerTiny = new HashMap<>();
  private final Map<String, KeptRelation> kept = new HashMap<>();

  /** The fused deltas that are derived as well, since their readers need not meet every error. */
  private final List<String> fallible = new ArrayList<>();

  /**
   * The worklist must know how to derive each of the program's relations whole. The registrar tells
   * it the same of any other stratum.
   */
  public Maintenance(
      LogicalProgram program,
      ProgramStatistics statistics,
      Earlier earlier,
      Worklist worklist,
      Consumer<LogicalProgram.Stratum> registrar) {
    this.program = program;
    this.statistics = statistics;
    this.earlier = earlier;
    this.worklist = worklist;
    inputs = inputsOf(program, statistics);
    history = new InputHistory(worklist.context(), earlier.versions());
    tiny = tinyRelations(program, statistics);
    workspace =
        new Workspace(
            worklist,
            registrar,
            earlier.identity() + StructuralIdentity.describe(program.needed()));
  }

  public static List<RelationStats> inputsOf(LogicalProgram program, ProgramStatistics statistics) {
    return program.strata().stream()
        .flatMap(stratum -> stratum.inputs().stream())
        .distinct()
        .flatMap(name -> statistics.input(name).stream())
        .toList();
  }

  /** The tiny inputs, and what is made of them alone without recursion. None need be kept. */
  public static Set<String> tinyRelations(LogicalProgram program, ProgramStatistics statistics) {
    Set<String> tiny = new HashSet<>();
    inputsOf(program, statistics).stream()
        .filter(input ->
            input.rows() * BROADCAST_ROWS_PER_TINY_ROW <= statistics.thresholds().broadcastRows())
        .forEach(input -> tiny.add(input.name()));
    for (LogicalProgram.Stratum stratum : program.strata()) {
      if (!stratum.isRecursive() && tiny.containsAll(stratum.inputs())) {
        tiny.addAll(stratum.names());
      }
    }
    return tiny;
  }

  /** Whether its delta can be found without its former rows. */
  public static boolean canBeVirtual(LogicalProgram.Stratum stratum) {
    Definition first = stratum.definitions().getFirst();
    return !stratum.isRecursive()
        && stratum.isPlain()
        && first.merge() == Merge.SET
        && DeleteAndRederive.obstacle(stratum).isEmpty();
  }

  /** Why the program must be run afresh, or had better be. */
  public Optional<String> obstacle() {
    long ratio = worklist.context().thresholds().requiredRatio(ROWS_PER_NEW_ROW);
    if (inputs.stream().mapToLong(history::newRows).sum() * ratio
        > inputs.stream().mapToLong(RelationStats::rows).sum()) {
      return Optional.of("more than a quarter of the rows are new");
    }
    Set<String> helpers = new HashSet<>();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      if (stratum.inputs().stream().anyMatch(helpers::contains)) {
        return Optional.of(title(stratum) + " reads a part of a recursion that is not kept");
      }
      helpers.addAll(Lists.without(stratum.names(), stratum.results()));
    }
    for (RelationStats input : inputs) {
      if (tiny.contains(input.name()) && !history.isExact(input)) {
        return Optional.of(
            "the new rows of " + input.name() + " have been compacted with older ones");
      }
    }
    return program.strata().stream()
        .filter(stratum ->
            Set.of(Way.CONTINUED, Way.WHOLE).contains(wayOf(stratum)) && !hasFormerRows(stratum))
        .map(stratum -> "the former rows of " + title(stratum) + " were not kept")
        .findFirst();
  }

  /** After {@link #advance}: why it now seems better to run the program afresh, if it does. */
  public Optional<String> setback() {
    int written = program.needed().stream().mapToInt(each -> each.clauses().size()).sum();
    return workspace.unfinishedClauses() > MOST_EXTRA_CLAUSES + 2 * written
        ? Optional.of("finding its changes would take too many rules")
        : new WholesaleChange(program, statistics, earlier.rows(), workspace).reason();
  }

  /** For each stratum that is derived whole though it is not tiny, a sentence that says why. */
  public List<String> wholeStrata() {
    return program.strata().stream()
        .filter(stratum -> wayOf(stratum) == Way.WHOLE)
        .filter(stratum -> stratum.inputs().stream().anyMatch(workspace::hasChanged))
        .map(stratum ->
            "%s was computed whole, since %s"
                .formatted(title(stratum), DeleteAndRederive.obstacle(stratum).orElseThrow()))
        .toList();
  }

  /** A line for each stratum. */
  public String explain() {
    StringBuilder text = new StringBuilder();
    for (LogicalProgram.Stratum stratum : program.strata()) {
      String how =
          switch (wayOf(stratum)) {
            case TWICE -> "computed whole, since it is made of few rows";
            case VIRTUAL -> "computed only where changed rows lead";
            case CHECKED -> "checked only where changed rows lead";
            case WHOLE ->
                "computed whole, since " + DeleteAndRederive.obstacle(stratum).orElseThrow();
            case CONTINUED ->
                stratum.isRecursive()
                    ? "continued from its former fixpoint"
                    : "computed only for the groups that changed rows touch";
          };
      text.append("  ").append(title(stratum)).append(": ").append(how).append('\n');
    }
    return text.toString();
  }

  /** Needs whatever can be derived next. Says whether every delta is finished. */
  public boolean advance() {
    new Tombstones(inputs, worklist.context())
        .definitions()
        .forEach(each -> workspace.unfold(each.name(), each.clauses()));
    for (RelationStats input : inputs) {
      finish(input.name(), history.delta(input, workspace));
      if (tiny.contains(input.name()) && history.newRows(input) > 0) {
        formerTiny.put(input.name(), history.defineFormer(input, workspace));
      }
    }
    program.needed().stream()
        .filter(each -> earlier.rows().containsKey(each.name()))
        .forEach(each -> workspace.prepareIndexes(keptOf(each)));
    Set<String> wanted = new HashSet<>(earlier.rows().keySet());
    program.strata().stream()
        .filter(stratum -> wayOf(stratum) != Way.TWICE)
        .forEach(stratum -> wanted.addAll(Lists.concat(stratum.results(), stratum.inputs())));
    boolean isFinished = true;
    for (LogicalProgram.Stratum stratum : program.strata()) {
      Cancellation.check();
      if (wayOf(stratum) == Way.TWICE) {
        isFinished &= deriveTwice(stratum.definitions().getFirst(), wanted);
      } else if (haveDeltas(stratum.inputs())) {
        advance(stratum);
      }
    }
    return worklist.needAll(fallible) && isFinished && haveDeltas(wanted);
  }

  /** Of a relation whose former rows were given. It is exact. */
  public Delta delta(String relation) {
    return workspace.delta(relation);
  }

  /** Defines the rows that the relation has gained, but that already have a tombstone. */
  public String defineRevived(String relation) {
    KeptRelation former = keptOf(program.definition(relation));
    Clause gained = former.rowsOf(delta(relation).gained());
    return workspace.defineSet(
        former.name("revived rows of"),
        former.types(),
        List.of(
            gained.and(new Goal.Match(Atom.of(former.tombstones(), gained.head().variables())))));
  }

  private void advance(LogicalProgram.Stratum stratum) {
    Definition first = stratum.definitions().getFirst();
    List<Definition> results = stratum.results().stream().map(stratum::definition).toList();
    Way way = wayOf(stratum);
    if (way == Way.VIRTUAL) {
      advanceVirtual(stratum);
    } else if (way == Way.CHECKED) {
      workspace.define(
          List.of(first.with(new DeltaRules(workspace, Map.of()).gains(first.clauses()))));
      String nothing = workspace.nothing(first.types());
      finish(first.name(), new Delta(first.name(), nothing, nothing, nothing));
    } else if (stratum.inputs().stream().noneMatch(workspace::hasChanged)) {
      results.forEach(each -> workspace.put(each.name(), keptOf(each).unchanged()));
    } else if (way == Way.WHOLE) {
      results.forEach(each -> compare(each, keptOf(each).before()));
    } else {
      new DeleteAndRederive(stratum, results.stream().map(this::keptOf).toList(), workspace)
          .advance();
    }
  }

  private void advanceVirtual(LogicalProgram.Stratum stratum) {
    Definition relation = stratum.definitions().getFirst();
    String name = relation.name();
    List<Type> types = relation.types();
    DeltaRules rules = new DeltaRules(workspace, Map.of());
    workspace.unfold(name, relation.clauses());
    String before =
        workspace.defineVirtual(
            workspace.name("former", name),
            types,
            relation.clauses().stream().map(rules::before).toList());
    String gained = workspace.name("rows added to", name);
    List<Clause> gains = rules.gains(relation.clauses());
    String suspects =
        workspace.defineSet(
            workspace.name("suspect rows of", name), types, rules.losses(relation.clauses()));
    worklist.need(suspects);
    long rows = workspace.mostGained(stratum.inputs());
    if (workspace.isEmpty(suspects)
        && isWorthFusing(relation, rows)
        && workspace.fuse(gained, types, gains, rows)) {
      workspace.put(name, new Delta(gained, suspects, before, name));
      if (statistics.mayFail(relation)) {
        fallible.add(workspace.defineSet(workspace.name("errors in", name), types, gains));
      }
    } else if (worklist.needAll(List.of(workspace.defineSet(gained, types, gains), suspects))) {
      String lost =
          workspace.defineSet(
              workspace.name("rows taken from", name),
              types,
              List.of(Clause.difference(name, suspects, List.of(name), types)));
      finish(name, new Delta(gained, lost, before, name));
    }
  }

  /**
   * A delta that turns out empty spares its readers their rules. That matters most for a condition,
   * which is usually a negation, or else is read apart from the other atoms of a rule.
   */
  private boolean isWorthFusing(Definition set, long gainedRows) {
    return set.clauses().stream()
            .allMatch(clause ->
                clause.isFilter()
                    || (workspace.isSmall(gainedRows)
                        && Lists.ofKind(Goal.Absent.class, clause.body()).isEmpty()))
        && program.needed().stream()
            .flatMap(reader -> reader.clauses().stream())
            .filter(clause -> clause.relationsRead().contains(set.name()))
            .allMatch(clause ->
                Goal.connectedParts(clause.body()).stream()
                        .filter(part -> part.stream().anyMatch(goal -> goal.relation().isPresent()))
                        .count()
                    == 1);
  }

  /** Says whether its present rows are finished. */
  private boolean deriveTwice(Definition relation, Set<String> wanted) {
    String name = relation.name();
    if (relation.relationsRead().stream().anyMatch(formerTiny::containsKey)) {
      formerTiny.put(name, workspace.name("earlier", name));
      Definition former = relation.renamed(each -> formerTiny.getOrDefault(each, each));
      workspace.define(List.of(former.as(new Definition.Free())));
    }
    if (earlier.rows().containsKey(name)) {
      compare(relation, keptOf(relation).before());
    } else if (wanted.contains(name)) {
      worklist
          .need(formerTiny.getOrDefault(name, name))
          .ifPresent(former -> compare(relation, former.name()));
    }
    return worklist.need(name).isPresent();
  }

  /** Derives the relation whole, and takes its delta from that. */
  private void compare(Definition relation, String before) {
    String name = relation.name();
    if (worklist.need(name).isPresent()) {
      finish(
          name,
          new Delta(
              difference("rows added to", relation, name, before),
              difference("rows taken from", relation, before, name),
              before,
              name));
    }
  }

  private String difference(String role, Definition relation, String rows, String without) {
    String name = workspace.name(role, relation.name());
    List<Type> types = relation.sealedTypes();
    List<Clause> clauses =
        rows.equals(without)
            ? List.of()
            : List.of(Clause.difference(name, rows, List.of(without), types));
    return workspace.defineSet(name, types, clauses);
  }

  private void finish(String relation, Delta delta) {
    if (worklist.needAll(List.of(delta.gained(), delta.lost()))) {
      workspace.put(relation, delta);
    }
  }

  private Way wayOf(LogicalProgram.Stratum stratum) {
    if (tiny.containsAll(stratum.names())) {
      return Way.TWICE;
    } else if (earlier.checks().containsAll(stratum.names())) {
      return Way.CHECKED;
    } else if (canBeVirtual(stratum) && !hasFormerRows(stratum)) {
      return Way.VIRTUAL;
    }
    return DeleteAndRederive.obstacle(stratum).isEmpty() ? Way.CONTINUED : Way.WHOLE;
  }

  private KeptRelation keptOf(Definition relation) {
    return kept.computeIfAbsent(
        relation.name(),
        name ->
            KeptRelation.of(relation, Objects.requireNonNull(earlier.rows().get(name)), workspace));
  }

  private boolean hasFormerRows(LogicalProgram.Stratum stratum) {
    return earlier.rows().keySet().containsAll(stratum.results());
  }

  private boolean haveDeltas(Collection<String> relations) {
    return relations.stream().allMatch(name -> workspace.find(name).isPresent());
  }

  private static String title(LogicalProgram.Stratum stratum) {
    return stratum.results().stream()
        .map(StageBuilder::displayName)
        .collect(Collectors.joining(", "));
  }
}
