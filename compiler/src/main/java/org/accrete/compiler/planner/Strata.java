package org.accrete.compiler.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.components.ComponentsMatcher;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.lowering.Body;
import org.accrete.compiler.planner.lowering.Lowering;
import org.accrete.compiler.planner.lowering.LoweringScope;
import org.accrete.compiler.planner.lowering.ReductionPlanner;
import org.accrete.compiler.planner.lowering.Translation;
import org.accrete.compiler.planner.passes.BandJoinExpansion;
import org.accrete.compiler.planner.passes.EqualitySolving;
import org.accrete.compiler.planner.passes.InlineFilters;
import org.accrete.compiler.planner.passes.LinearizeClosures;
import org.accrete.compiler.planner.passes.MagicSets;
import org.accrete.compiler.planner.passes.MaterializeViews;
import org.accrete.compiler.planner.passes.SpeculativeTop1;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/**
 * Tells the worklist how the program's relations are derived. A stratum's rules are lowered only
 * when it is needed and all that it reads is finished, so that every choice is made on real
 * statistics.
 */
final class Strata {
  private final Worklist worklist;
  private final List<Rule> rules;
  private final Set<String> recursive = new HashSet<>();
  private final Set<String> readLater = new HashSet<>();
  private final Map<String, Relation> relations = new HashMap<>();
  private final Map<String, List<Fact>> facts = new HashMap<>();

  private Strata(Program program, Worklist worklist) {
    this.worklist = worklist;
    rules = program.rules();
    program.strata().stream()
        .filter(Stratum::recursive)
        .forEach(each -> recursive.addAll(each.relations()));
    program.relations().forEach(relation -> relations.put(relation.name(), relation));
    for (Stratum stratum : program.strata()) {
      stratum.rules().stream()
          .flatMap(rule -> Translation.of(rule, name -> name).body().relations())
          .filter(name -> !stratum.relations().contains(name))
          .forEach(readLater::add);
    }
    for (Fact fact : program.facts()) {
      facts.computeIfAbsent(fact.relation(), _ -> new ArrayList<>()).add(fact);
    }
  }

  static void enter(Program program, Worklist worklist) {
    Strata strata = new Strata(program, worklist);
    for (Relation relation : program.relations()) {
      worklist.defineLater(givenName(relation), () -> worklist.give(strata.given(relation)));
    }
    for (Stratum stratum : program.strata()) {
      stratum.relations().forEach(name -> worklist.defineLater(name, () -> strata.define(stratum)));
    }
  }

  private void define(Stratum stratum) {
    List<Body> bodies =
        stratum.rules().stream().map(rule -> Translation.of(rule, name -> name).body()).toList();
    List<String> read =
        bodies.stream()
            .flatMap(Body::relations)
            .filter(name -> !stratum.relations().contains(name))
            .distinct()
            .toList();
    boolean aggregates = bodies.stream().anyMatch(body -> !body.aggregates().isEmpty());
    List<String> simple =
        read.stream().filter(name -> !aggregates && !recursive.contains(name)).toList();
    InlineFilters filters = InlineFilters.among(simple, worklist, this::derivations);
    if (!worklist.needAll(filters.beneath(read))) {
      return;
    }
    if (!filters.clauses().isEmpty() && definesComponents(stratum, filters)) {
      return;
    }
    InlineFilters unfolded = filters.selective(read);
    if (!worklist.needAll(unfolded.beneath(read))) {
      return;
    }

    LoweringScope scope =
        new LoweringScope(worklist, stratum.relations().getFirst(), stratum.relations(), 0);
    List<Definition> group = lower(stratum, scope, name -> name);
    if (!scope.demands().isEmpty()) {
      defineByRounds(stratum, scope.demands(), group);
      return;
    }
    List<Definition> prepared =
        group.stream()
            .map(each -> BandJoinExpansion.split(unfolded.readThrough(each), worklist))
            .toList();
    if (!stratum.recursive() && prepared.getFirst().merge() == Merge.COUNT) {
      worklist.define(ReductionPlanner.spreadCount(prepared.getFirst(), worklist));
    } else if (!stratum.recursive() && prepared.getFirst().merge() != Merge.SET) {
      worklist.define(SpeculativeTop1.apply(prepared.getFirst(), worklist));
    } else {
      boolean focuses = stratum.recursive() && bodies.stream().noneMatch(Body::canFail);
      defineBest(
          prepared,
          focuses ? focusOn(stratum, unfolded.beneath(read))::apply : UnaryOperator.identity());
    }
  }

  /**
   * Tries to plan the stratum as components with its filters inlined. The links then keep the order
   * in which they were loaded, and neighbours in that order are quick to unite.
   */
  private boolean definesComponents(Stratum stratum, InlineFilters filters) {
    LoweringScope scope =
        new LoweringScope(worklist, stratum.relations().getFirst(), stratum.relations(), 0);
    return stratum.recursive()
        && new ComponentsMatcher(worklist, this::derivations)
            .define(
                lower(stratum, scope, name -> name).stream().map(filters::readThrough).toList());
  }

  /** Defines the group in the best way that its shape allows. */
  private void defineBest(List<Definition> group, UnaryOperator<List<Definition>> focusing) {
    if (!new ComponentsMatcher(worklist, this::derivations).define(group)) {
      EqualitySolving.apply(focusing.apply(LinearizeClosures.linearise(group, worklist)), worklist)
          .ifPresent(solved -> MaterializeViews.define(solved, worklist));
    }
  }

  private MagicSets focusOn(Stratum stratum, List<String> read) {
    long largest =
        read.stream()
            .flatMap(name -> worklist.known(name).stream())
            .mapToLong(RelationStats::rows)
            .reduce(0, Math::max);
    List<Translation.Translated> readers =
        rules.stream()
            .filter(rule -> !stratum.relations().contains(rule.head().relation()))
            .map(rule -> Translation.of(rule, name -> name))
            .filter(rule -> rule.body().relations().anyMatch(stratum.relations()::contains))
            .toList();
    return new MagicSets(worklist, largest, readers, this::underived);
  }

  private Optional<RelationStats> underived(String name) {
    Relation relation = relation(name);
    boolean derived = rules.stream().anyMatch(rule -> rule.head().relation().equals(name));
    return derived || relation.mark().improves()
        ? Optional.empty()
        : worklist.need(givenName(relation));
  }

  /**
   * The clauses that derive every row of a set, unless it takes aggregates to say what they are.
   */
  private Optional<List<Clause>> derivations(String name) {
    Relation relation = relations.get(name);
    if (relation == null || relation.mark().improves()) {
      return Optional.empty();
    }
    List<Clause> clauses = new ArrayList<>();
    if (given(relation).rows() > 0) {
      clauses.add(Clause.copying(name, givenName(relation), relation.types()));
    }
    for (Rule rule : rules) {
      if (rule.head().relation().equals(name)) {
        Translation.Translated translated = Translation.of(rule, each -> each);
        if (!translated.body().aggregates().isEmpty()) {
          return Optional.empty();
        }
        clauses.add(
            Simplifier.unify(
                new Clause(
                    rule.number(),
                    translated.variables(),
                    translated.head(),
                    translated.body().goals())));
      }
    }
    return Optional.of(clauses);
  }

  /** Evaluates the stratum again until it asks its aggregates for no group that they lacked. */
  private void defineByRounds(Stratum stratum, List<String> demands, List<Definition> group) {
    for (int round = 0; ; round++) {
      int next = round + 1;
      UnaryOperator<String> names =
          name -> stratum.relations().contains(name) ? LoweringScope.inRound(name, next) : name;
      List<String> growing = stratum.relations().stream().map(names).toList();
      LoweringScope scope =
          new LoweringScope(worklist, stratum.relations().getFirst(), growing, round);
      List<Definition> lowered = lower(stratum, scope, names);
      if (round > 0 && lowered.size() == 1) {
        String earlier = LoweringScope.inRound(group.getFirst().name(), round);
        lowered = List.of(resuming(lowered.getFirst(), earlier));
      }
      worklist.define(lowered.stream().map(each -> each.as(new Definition.Free())).toList());
      if (!worklist.needAll(
          demands.stream().map(name -> LoweringScope.inRound(name, next)).toList())) {
        return;
      }
      if (groupsAskedFor(demands, next) == groupsAskedFor(demands, round)) {
        for (Definition relation : group) {
          Clause copy =
              Clause.copying(relation.name(), names.apply(relation.name()), relation.sealedTypes());
          worklist.define(Definition.of(Merge.SET, List.of(copy)).as(relation.form()));
        }
        return;
      }
    }
  }

  /**
   * Starts from what the last round found, or each would walk the whole depth again. A count
   * cannot, since its witnesses are not kept; and of several relations, the last round may not have
   * sealed all.
   */
  private static Definition resuming(Definition relation, String earlier) {
    if (relation.merge() == Merge.COUNT) {
      return relation;
    }
    List<Clause> clauses = new ArrayList<>(relation.clauses());
    clauses.add(Clause.copying(relation.name(), earlier, relation.types()));
    return new Definition(
        relation.name(), relation.types(), relation.merge(), relation.form(), clauses);
  }

  private long groupsAskedFor(List<String> demands, int round) {
    return demands.stream()
        .flatMap(name -> worklist.known(LoweringScope.inRound(name, round)).stream())
        .mapToLong(RelationStats::rows)
        .sum();
  }

  private List<Definition> lower(
      Stratum stratum, LoweringScope scope, UnaryOperator<String> names) {
    List<Definition> group = new ArrayList<>();
    for (String name : stratum.relations()) {
      Relation relation = relation(name);
      List<Clause> clauses = new ArrayList<>();
      clauses.add(Clause.copying(names.apply(name), givenName(relation), relation.types()));
      for (Rule rule : stratum.rules()) {
        if (rule.head().relation().equals(name)) {
          clauses.addAll(new Lowering(Translation.of(rule, names), scope, false).clauses());
        }
      }
      group.add(
          new Definition(
              names.apply(name), relation.types(), merge(relation), form(relation), clauses));
    }
    return group;
  }

  /** The rows that the relation has before any rule is applied. */
  private RelationStats given(Relation relation) {
    PlanningContext context = worklist.context();
    List<RelationSource> sources = new ArrayList<>();
    if (relation.isInput()) {
      for (Table table : context.stored().getOrDefault(relation.name(), List.of())) {
        sources.add(RelationSource.OfTable.loaded(table));
      }
    }
    for (RowBlock block : context.supplied().getOrDefault(relation.name(), List.of())) {
      sources.add(RelationSource.OfBlock.whole(block));
    }
    List<Fact> written = facts.getOrDefault(relation.name(), List.of());
    sources.add(
        RelationSource.OfBlock.whole(Fact.block(relation, written, new SymbolDictionary())));
    return new RelationStats(givenName(relation), relation.types(), sources, context);
  }

  private static String givenName(Relation relation) {
    return relation.name() + ".given";
  }

  private static Merge merge(Relation relation) {
    return switch (relation.mark()) {
      case NONE, UNION -> Merge.SET;
      case MIN -> Merge.MIN;
      case MAX -> Merge.MAX;
      case COUNT -> Merge.COUNT;
    };
  }

  private Definition.Form form(Relation relation) {
    if (!relation.isRequired()) {
      return new Definition.Free();
    }
    boolean isLast = !readLater.contains(relation.name());
    return new Definition.Stored(
        relation.isOutput() ? new Seal.Output(relation.name(), isLast) : new Seal.Temporary());
  }

  private Relation relation(String name) {
    return Objects.requireNonNull(relations.get(name));
  }
}
