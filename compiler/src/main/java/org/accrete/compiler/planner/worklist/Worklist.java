package org.accrete.compiler.planner.worklist;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.stage.AccessPathEnumerator;
import org.accrete.compiler.planner.stage.ClauseEstimate;
import org.accrete.compiler.planner.stage.InterestingKeys;
import org.accrete.compiler.planner.stage.JoinOrderRegret;
import org.accrete.compiler.planner.stage.PartialAggregation;
import org.accrete.compiler.planner.stage.RecursiveGroupPlanner;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/**
 * Works out what can be derived next, as {@code make} does: a relation that is needed and has no
 * table needs those that its clauses read, and once they all have one it goes into the stage.
 * Nothing is remembered between stages, so a table that was lost is simply derived again.
 */
public final class Worklist {
  private static final int MOST_DEPTH = 48;

  private final PlanningContext context;
  private final IndexCatalogue indexes;
  private final InterestingKeys keys;
  private final Map<String, Runnable> definers = new HashMap<>();
  private final Map<String, List<Definition>> groups = new HashMap<>();
  private final Map<String, Optional<RelationStats>> needed = new HashMap<>();
  private final Map<String, Job> jobs = new LinkedHashMap<>();

  private final Map<String, Consumer<StageBuilder>> handPlanned = new LinkedHashMap<>();
  private final Map<String, List<Long>> cachedSources = new HashMap<>();
  private int depth;

  /** Unwinds a long chain of relations, which is then taken up from its far end. */
  @SuppressWarnings("serial")
  private static final class NeededFirst extends RuntimeException {
    final String relation;

    NeededFirst(String relation) {
      super(null, null, false, false);
      this.relation = relation;
    }
  }

  /** A group whose inputs are all there, and those of its relations that are needed. */
  private record Job(
      List<Definition> group, Map<String, RelationStats> inputs, Set<String> wanted) {
    int clauses() {
      return group.stream().mapToInt(relation -> relation.clauses().size()).sum();
    }
  }

  public Worklist(PlanningContext context) {
    this.context = context;
    indexes = new IndexCatalogue(context);
    keys =
        new InterestingKeys(
            name -> known(name).filter(indexes::isSmall).isPresent(),
            name -> known(name).flatMap(RelationStats::storedKey));
  }

  public PlanningContext context() {
    return context;
  }

  /** The stage builds the indexes that are requested here. */
  public IndexCatalogue indexes() {
    return indexes;
  }

  /**
   * When the relation is needed, the definer defines it, needs whatever that must wait for, or
   * names another definer.
   */
  public void defineLater(String name, Runnable definer) {
    definers.put(name, definer);
  }

  /** As {@link #defineLater}, in place of a definition that gives the same rows. */
  public void redefineLater(String name, Runnable definer) {
    sourcesIfCached(name).ifPresent(sources -> cachedSources.put(name, sources));
    groups.remove(name);
    defineLater(name, definer);
  }

  /** As {@link #defineLater}, for a definer that wants the sizes of all that the relation reads. */
  public void defineOnceInputsExist(Definition relation, Runnable definer) {
    keys.addReader(relation);
    defineLater(
        relation.name(),
        () -> {
          if (needAll(relation.relationsRead())) {
            definer.run();
          }
        });
    if (relation.role() instanceof Seal.Cached(List<Long> sources, _)) {
      cachedSources.put(relation.name(), sources);
    }
  }

  /** The relations of a group may read each other. */
  public void define(List<Definition> group) {
    group.forEach(definition -> groups.put(definition.name(), group));
    group.forEach(keys::addReader);
  }

  /** Returns the relation's name. */
  public String define(Definition definition) {
    define(List.of(definition));
    return definition.name();
  }

  /**
   * Has the stage derive a relation by stores and pipelines that are laid out by hand. It is for a
   * definer to call, once all that those read is finished.
   */
  public void defineByPlan(String name, Consumer<StageBuilder> layout) {
    handPlanned.put(name, layout);
  }

  /** Has relations sealed by the keys that this reader needs, though it is not yet defined. */
  public void expect(Definition reader) {
    keys.addReader(reader);
  }

  /**
   * Needs an empty table, whose name records something for later stages. Says whether it exists.
   */
  public boolean needMark(String name) {
    Definition mark =
        new Definition(name, List.of(Type.NUMBER), Merge.SET, new Definition.Free(), List.of());
    return need(define(mark.stored())).isPresent();
  }

  public void give(RelationStats stats) {
    needed.put(stats.name(), Optional.of(stats));
  }

  /**
   * The relation's rows if it is finished; otherwise sees to it that the stage brings it nearer.
   */
  public Optional<RelationStats> need(String name) {
    if (depth == MOST_DEPTH && !needed.containsKey(name)) {
      throw new NeededFirst(name);
    }
    Deque<String> waiting = new ArrayDeque<>(List.of(name));
    while (!needed.containsKey(name)) {
      depth++;
      try {
        needed.put(waiting.element(), find(waiting.element()));
        waiting.pop();
      } catch (NeededFirst deep) {
        if (depth > 1) {
          throw deep;
        }
        waiting.push(deep.relation);
      } finally {
        depth--;
      }
    }
    return known(name);
  }

  /** Needs every one of them, so that what is missing for any is derived side by side. */
  public boolean needAll(Collection<String> names) {
    return names.stream().map(this::need).filter(Optional::isEmpty).toList().isEmpty();
  }

  /** The rows of a relation that has been needed, and was finished. */
  public Optional<RelationStats> known(String name) {
    return needed.getOrDefault(name, Optional.empty());
  }

  /** Empty unless all that the clause reads is finished. */
  public Optional<ClauseEstimate> estimate(Clause clause) {
    Map<String, RelationStats> inputs = new LinkedHashMap<>();
    for (String name : clause.relationsRead()) {
      Optional<RelationStats> stats = clause.projected().isPresent() ? need(name) : known(name);
      if (stats.isEmpty()) {
        return Optional.empty();
      }
      inputs.put(name, stats.get());
    }
    AccessPathEnumerator accessPaths =
        new AccessPathEnumerator(inputs, new IndexCatalogue(context), context.partitions(), 1);
    return Optional.of(
        Simplifier.simplify(clause, inputs)
            .map(accessPaths::estimate)
            .orElse(ClauseEstimate.NOTHING));
  }

  /** Whether an aggregate of these rows would be planned as a {@link PartialAggregation}. */
  boolean accumulates(Definition rows) {
    List<String> read = rows.relationsRead();
    if (read.stream().anyMatch(name -> known(name).isEmpty())) {
      return false;
    }
    Job job = job(List.of(rows), read);
    return PartialAggregation.applies(
        job.group().getFirst(), accessPaths(job, new IndexCatalogue(context)), context);
  }

  /** The most rows that any of the relations is known to have. */
  public long largest(List<String> names) {
    return names.stream()
        .flatMap(name -> known(name).stream())
        .mapToLong(RelationStats::rows)
        .max()
        .orElse(0);
  }

  /** The cached tables that were needed and are there, whether or not the stage reads them. */
  public List<String> neededCachedTables() {
    return needed.keySet().stream()
        .filter(name -> context.sealed().containsKey(name) && context.table(name).isCached())
        .sorted()
        .toList();
  }

  /** The data sets' tables that a relation is made of, if it is defined to be cached. */
  private Optional<List<Long>> sourcesIfCached(String name) {
    for (Definition definition : groups.getOrDefault(name, List.of())) {
      if (definition.name().equals(name)
          && definition.role() instanceof Seal.Cached(List<Long> sources, _)) {
        return Optional.of(sources);
      }
    }
    return Optional.ofNullable(cachedSources.get(name));
  }

  /**
   * The tables of the query that nothing which was needed depends on. While a cached table is
   * missing that cannot be told: it may have been evicted, and what follows it may be finished.
   */
  public List<String> unneededTables() {
    if (needed.keySet().stream()
        .anyMatch(name -> known(name).isEmpty() && sourcesIfCached(name).isPresent())) {
      return List.of();
    }
    return context.sealed().keySet().stream()
        .filter(name -> isUnneeded(context.table(name).derivation().orElseThrow()))
        .sorted()
        .toList();
  }

  private boolean isUnneeded(Derivation table) {
    return !table.cached() && !needed.containsKey(table.relation());
  }

  /**
   * Whether the stage would do far better in other join orders, given the sizes that it has
   * reached.
   */
  public boolean isWorthReplanning(Map<String, Long> observedRows) {
    return jobs.values().stream()
            .map(job -> JoinOrderRegret.of(job.group(), accessPaths(job, indexes), observedRows))
            .reduce(JoinOrderRegret.NONE, JoinOrderRegret::plus)
            .isGreat(context.thresholds())
        || jobs.values().stream()
            .map(job -> new LogicalProgram.Stratum(job.group()))
            .anyMatch(stratum ->
                stratum.clauses().stream()
                    .anyMatch(clause ->
                        !stratum.isRecursive(clause)
                            && SemijoinReduction.applies(clause, observedRows)));
  }

  private AccessPathEnumerator accessPaths(Job job, IndexCatalogue available) {
    return new AccessPathEnumerator(job.inputs(), available, context.partitions(), job.clauses());
  }

  /** Whether anything that was needed can be derived now. */
  public boolean hasWork() {
    return !jobs.isEmpty() || !handPlanned.isEmpty() || !indexes.requested().isEmpty();
  }

  public StageBuilder stage() {
    StageBuilder stage = new StageBuilder();
    for (Job job : jobs.values()) {
      RecursiveGroupPlanner.plan(
          job.group(), job.wanted(), context, accessPaths(job, indexes), indexes, keys, stage);
    }
    handPlanned.values().forEach(layout -> layout.accept(stage));
    double memoryBytes = (double) context.thresholds().partitionBytes() * context.partitions();
    for (Index index : indexes.requested()) {
      // One that is left out is requested again for the next stage.
      if (stage.hasRoomFor(index, memoryBytes) && !isCheaperLater(index, stage)) {
        stage.build(index);
      }
    }
    return stage;
  }

  /** The tables of a stage with a recursion cannot be rebuilt in part, so they are all copied. */
  private boolean isCheaperLater(Index index, StageBuilder stage) {
    return stage.isRecursive() && index.ownRows() > context.thresholds().largeRows();
  }

  private Optional<RelationStats> find(String name) {
    Table table = context.sealed().get(name);
    if (table != null) {
      return Optional.of(statsOf(name, table));
    }
    for (Runnable done = null; !groups.containsKey(name) && !definerOf(name).equals(done); ) {
      done = definerOf(name);
      done.run();
    }
    List<Definition> group = groups.get(name);
    if (group == null) {
      return known(name);
    }
    List<String> members = group.stream().map(Definition::name).toList();
    List<String> read =
        group.stream()
            .flatMap(definition -> definition.clauses().stream())
            .flatMap(clause -> clause.relationsRead().stream())
            .filter(relation -> !members.contains(relation))
            .distinct()
            .toList();
    if (!needAll(read)) {
      return Optional.empty();
    }
    Job job = jobs.get(members.getFirst());
    if (job == null) {
      job = job(group, read);
      boolean accumulates = group.getFirst().isReducedWhole() && accumulates(group.getFirst());
      List<Definition> cut = cutClauses(job, members, accumulates);
      if (!cut.equals(job.group())) {
        define(cut);
        return find(name);
      }
    }
    // The whole group must run if any of it can fail, though this member may not need the others.
    boolean canFail =
        job.group().stream().flatMap(each -> each.clauses().stream()).anyMatch(Clause::canFail);
    Optional<RelationStats> view =
        canFail
            ? Optional.empty()
            : ProjectionInliner.of(job.group().get(members.indexOf(name)), job.inputs(), context);
    if (view.isEmpty()) {
      jobs.put(members.getFirst(), job);
      job.wanted().add(name);
    }
    return view;
  }

  private Runnable definerOf(String name) {
    return Objects.requireNonNull(definers.get(name), name);
  }

  private Job job(List<Definition> group, List<String> read) {
    Map<String, RelationStats> inputs = new LinkedHashMap<>();
    read.forEach(name -> inputs.put(name, known(name).orElseThrow()));
    List<Definition> simplified = new ArrayList<>();
    for (Definition definition : group) {
      simplified.add(
          definition.with(
              definition.clauses().stream()
                  .flatMap(clause -> Simplifier.simplify(clause, inputs).stream())
                  .toList()));
    }
    return new Job(simplified, inputs, new HashSet<>());
  }

  private List<Definition> cutClauses(Job job, List<String> growing, boolean accumulates) {
    AccessPathEnumerator accessPaths = accessPaths(job, new IndexCatalogue(context));
    UnaryOperator<Clause> cut =
        clause -> {
          if (!clause.matches(growing).isEmpty()) {
            return clause;
          } else if (SemijoinReduction.applies(clause, context.observedRows())) {
            return SemijoinReduction.apply(clause, this);
          }
          return accumulates ? clause : PrefixMaterializer.cut(clause, accessPaths, this);
        };
    return job.group().stream()
        .map(each -> each.with(each.clauses().stream().map(cut).toList()))
        .toList();
  }

  private RelationStats statsOf(String name, Table table) {
    Optional<RelationSource.Shared> shared =
        sourcesIfCached(name)
            .map(sources ->
                new RelationSource.Shared(
                    name, sources, table.state().map(_ -> table).stream().toList()));
    Table placed = table;
    for (Definition definition : groups.getOrDefault(name, List.of())) {
      // Parts of a reduction have the route of the rows that went in, not of those that came out.
      if (definition.form() instanceof Definition.Keyed keyed
          && keyed
              .reduction()
              .filter(each -> each.phase() == Reduction.Phase.PARTIAL)
              .isPresent()) {
        placed = table.unrouted();
      }
    }
    return new RelationStats(
        name, table.types(), List.of(RelationSource.OfTable.whole(placed, shared)), context);
  }
}
