package org.accrete.language.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.plan.Table;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.components.Recognition;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Feed;
import org.accrete.language.planner.lowering.Body;
import org.accrete.language.planner.lowering.Lowering;
import org.accrete.language.planner.lowering.Reducing;
import org.accrete.language.planner.lowering.Scope;
import org.accrete.language.planner.lowering.Translation;
import org.accrete.language.planner.rewrite.Bands;
import org.accrete.language.planner.rewrite.Closure;
import org.accrete.language.planner.rewrite.Filters;
import org.accrete.language.planner.rewrite.Focus;
import org.accrete.language.planner.rewrite.Inversion;
import org.accrete.language.planner.rewrite.KeptJoins;
import org.accrete.language.planner.rewrite.Optimism;
import org.accrete.language.planner.worklist.Simplifier;
import org.accrete.language.planner.worklist.Worklist;
import org.accrete.language.program.Fact;
import org.accrete.language.program.Program;
import org.accrete.language.program.Relation;
import org.accrete.language.program.Rule;
import org.accrete.language.program.Stratum;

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

  static boolean isAnswer(Relation relation) {
    return relation.isOutput() || relation.printSize();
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
    Filters filters = Filters.among(simple, worklist, this::derivations);
    if (!worklist.needAll(filters.beneath(read))) {
      return;
    }
    if (!filters.clauses().isEmpty() && definesComponents(stratum, filters)) {
      return;
    }
    Filters unfolded = filters.selective(read);
    if (!worklist.needAll(unfolded.beneath(read))) {
      return;
    }

    Scope scope = new Scope(worklist, stratum.relations().getFirst(), stratum.relations(), 0);
    List<Definition> group = lower(stratum, scope, name -> name);
    if (!scope.demands().isEmpty()) {
      defineByRounds(stratum, scope.demands(), group);
      return;
    }
    List<Definition> prepared =
        group.stream().map(each -> Bands.split(unfolded.readThrough(each), worklist)).toList();
    if (!stratum.recursive() && prepared.getFirst().merge() == Merge.COUNT) {
      worklist.define(Reducing.spreadCount(prepared.getFirst(), worklist));
    } else if (!stratum.recursive() && prepared.getFirst().merge() != Merge.SET) {
      worklist.define(Optimism.apply(prepared.getFirst(), worklist));
    } else {
      boolean focuses = stratum.recursive() && bodies.stream().noneMatch(Body::canFault);
      defineBest(
          prepared,
          focuses ? focusOn(stratum, unfolded.beneath(read))::apply : UnaryOperator.identity());
    }
  }

  /**
   * Tries to plan the stratum as components with its filters inlined. The links then keep the order
   * in which they were loaded, and neighbours in that order are quick to unite.
   */
  private boolean definesComponents(Stratum stratum, Filters filters) {
    Scope scope = new Scope(worklist, stratum.relations().getFirst(), stratum.relations(), 0);
    return stratum.recursive()
        && new Recognition(worklist, this::derivations)
            .define(
                lower(stratum, scope, name -> name).stream().map(filters::readThrough).toList());
  }

  /** Defines the group in the best way that its shape allows. */
  private void defineBest(List<Definition> group, UnaryOperator<List<Definition>> focusing) {
    if (!new Recognition(worklist, this::derivations).define(group)) {
      Inversion.apply(focusing.apply(Closure.linearise(group, worklist)), worklist)
          .ifPresent(solved -> KeptJoins.define(solved, worklist));
    }
  }

  private Focus focusOn(Stratum stratum, List<String> read) {
    long largest =
        read.stream()
            .flatMap(name -> worklist.known(name).stream())
            .mapToLong(Extent::rows)
            .reduce(0, Math::max);
    List<Translation.Translated> readers =
        rules.stream()
            .filter(rule -> !stratum.relations().contains(rule.head().relation()))
            .map(rule -> Translation.of(rule, name -> name))
            .filter(rule -> rule.body().relations().anyMatch(stratum.relations()::contains))
            .toList();
    return new Focus(worklist, largest, readers, this::underived);
  }

  private Optional<Extent> underived(String name) {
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
          name -> stratum.relations().contains(name) ? Scope.inRound(name, next) : name;
      List<String> growing = stratum.relations().stream().map(names).toList();
      Scope scope = new Scope(worklist, stratum.relations().getFirst(), growing, round);
      List<Definition> lowered = lower(stratum, scope, names);
      if (round > 0 && lowered.size() == 1) {
        String earlier = Scope.inRound(group.getFirst().name(), round);
        lowered = List.of(resuming(lowered.getFirst(), earlier));
      }
      worklist.define(lowered.stream().map(each -> each.as(new Definition.Free())).toList());
      if (!worklist.needAll(demands.stream().map(name -> Scope.inRound(name, next)).toList())) {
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
        .flatMap(name -> worklist.known(Scope.inRound(name, round)).stream())
        .mapToLong(Extent::rows)
        .sum();
  }

  private List<Definition> lower(Stratum stratum, Scope scope, UnaryOperator<String> names) {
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
  private Extent given(Relation relation) {
    Situation situation = worklist.situation();
    List<Feed> feeds = new ArrayList<>();
    if (relation.isInput()) {
      for (Table table : situation.stored().getOrDefault(relation.name(), List.of())) {
        feeds.add(Feed.OfTable.loaded(table));
      }
    }
    for (RowBlock block : situation.supplied().getOrDefault(relation.name(), List.of())) {
      feeds.add(Feed.OfBlock.whole(block));
    }
    List<Fact> written = facts.getOrDefault(relation.name(), List.of());
    feeds.add(Feed.OfBlock.whole(Fact.block(relation, written, new Symbols())));
    return new Extent(givenName(relation), relation.types(), feeds, situation);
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
    if (!isAnswer(relation)) {
      return new Definition.Free();
    }
    boolean isLast = !readLater.contains(relation.name());
    return new Definition.Stored(
        relation.isOutput() ? new Seal.Output(relation.name(), isLast) : new Seal.Working());
  }

  private Relation relation(String name) {
    return Objects.requireNonNull(relations.get(name));
  }
}
