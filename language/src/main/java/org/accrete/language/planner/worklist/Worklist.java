package org.accrete.language.planner.worklist;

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
import org.accrete.language.plan.Reduction;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Table;
import org.accrete.language.planner.Situation;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Feed;
import org.accrete.language.planner.extent.Index;
import org.accrete.language.planner.extent.Indexes;
import org.accrete.language.planner.stage.Estimate;
import org.accrete.language.planner.stage.GroupPlan;
import org.accrete.language.planner.stage.Moves;
import org.accrete.language.planner.stage.StageBuilder;

/**
 * Works out what can be derived next, as {@code make} does: a relation that is needed and has no
 * table needs those that its clauses read, and once they all have one it goes into the stage.
 * Nothing is remembered between stages, so a table that was lost is simply derived again.
 */
public final class Worklist {
  private static final int MOST_DEPTH = 48;

  private final Situation situation;
  private final Indexes indexes;
  private final Map<String, Runnable> definers = new HashMap<>();
  private final Map<String, List<Definition>> groups = new HashMap<>();
  private final Map<String, Optional<Extent>> needed = new HashMap<>();
  private final Map<String, Job> jobs = new LinkedHashMap<>();

  private final Map<String, Consumer<StageBuilder>> drawings = new LinkedHashMap<>();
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
  private record Job(List<Definition> group, Map<String, Extent> inputs, Set<String> wanted) {}

  public Worklist(Situation situation) {
    this.situation = situation;
    indexes = new Indexes(situation);
  }

  public Situation situation() {
    return situation;
  }

  /**
   * When the relation is needed, the definer defines it, needs whatever that must wait for, or
   * names another definer.
   */
  public void defineLater(String name, Runnable definer) {
    definers.put(name, definer);
  }

  /** The relations of a group may read each other. */
  public void define(List<Definition> group) {
    group.forEach(definition -> groups.put(definition.name(), group));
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
  public void draw(String name, Consumer<StageBuilder> drawing) {
    drawings.put(name, drawing);
  }

  public void give(Extent extent) {
    needed.put(extent.name(), Optional.of(extent));
  }

  /**
   * The relation's rows if it is finished; otherwise sees to it that the stage brings it nearer.
   */
  public Optional<Extent> need(String name) {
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
  public Optional<Extent> known(String name) {
    return needed.getOrDefault(name, Optional.empty());
  }

  /** Whether the clause only copies an empty relation, as that for the given rows mostly does. */
  public boolean copiesNothing(Clause clause, List<String> growing) {
    return clause
        .projected()
        .filter(atom -> !growing.contains(atom.relation()))
        .flatMap(atom -> need(atom.relation()))
        .filter(extent -> extent.rows() == 0)
        .isPresent();
  }

  /** Empty unless all that the clause reads is finished. */
  public Optional<Estimate> estimate(Clause clause) {
    Map<String, Extent> inputs = new LinkedHashMap<>();
    for (String name : clause.relationsRead()) {
      Optional<Extent> extent = clause.projected().isPresent() ? need(name) : known(name);
      if (extent.isEmpty()) {
        return Optional.empty();
      }
      inputs.put(name, extent.get());
    }
    Moves moves = new Moves(inputs, new Indexes(situation), situation.partitions());
    return Optional.of(
        Simplifier.simplify(clause, inputs).map(moves::estimate).orElse(Estimate.NOTHING));
  }

  /** The most rows that any of the relations is known to have. */
  public long largest(List<String> names) {
    return names.stream()
        .flatMap(name -> known(name).stream())
        .mapToLong(Extent::rows)
        .max()
        .orElse(0);
  }

  /** The tables of the query that nothing which was needed depends on. */
  public List<String> spent() {
    return situation.sealed().keySet().stream()
        .filter(name -> !name.startsWith(Extent.KEPT) && !needed.containsKey(Index.owner(name)))
        .sorted()
        .toList();
  }

  public StageBuilder stage() {
    StageBuilder stage = new StageBuilder();
    for (Job job : jobs.values()) {
      Moves moves = new Moves(job.inputs(), indexes, situation.partitions());
      GroupPlan.plan(job.group(), job.wanted(), situation.hubs(), moves, indexes, stage);
    }
    drawings.values().forEach(drawing -> drawing.accept(stage));
    indexes.requested().forEach(stage::build);
    return stage;
  }

  private Optional<Extent> find(String name) {
    Table table = situation.sealed().get(name);
    if (table != null) {
      return Optional.of(extentOf(name, table));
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
      List<Definition> cut = cutPrefixes(job, members);
      if (!cut.equals(job.group())) {
        define(cut);
        return find(name);
      }
    }
    Optional<Extent> view =
        Views.of(job.group().get(members.indexOf(name)), job.inputs(), situation);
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
    Map<String, Extent> inputs = new LinkedHashMap<>();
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

  private List<Definition> cutPrefixes(Job job, List<String> growing) {
    Moves moves = new Moves(job.inputs(), new Indexes(situation), situation.partitions());
    UnaryOperator<Clause> cut =
        clause -> clause.matches(growing).isEmpty() ? Prefixes.cut(clause, moves, this) : clause;
    return job.group().stream()
        .map(each -> each.with(each.clauses().stream().map(cut).toList()))
        .toList();
  }

  private Extent extentOf(String name, Table table) {
    Optional<Feed.Shared> shared = Optional.empty();
    Table placed = table;
    for (Definition definition : groups.getOrDefault(name, List.of())) {
      if (definition.name().equals(name)
          && definition.role() instanceof Seal.Kept(List<Long> sources)) {
        shared = Optional.of(new Feed.Shared(name, sources));
      }
      // Parts of a reduction have the route of the rows that went in, not of those that came out.
      if (definition.form() instanceof Definition.Keyed keyed
          && keyed
              .reduction()
              .filter(each -> each.phase() == Reduction.Phase.PARTIAL)
              .isPresent()) {
        placed =
            new Table(
                table.id(), table.types(), new Route.Anywhere(), table.key(), table.statistics());
      }
    }
    return new Extent(name, table.types(), List.of(Feed.OfTable.whole(placed, shared)), situation);
  }
}
