package org.accrete.compiler.why;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.core.plan.ScalarOperator;

/**
 * The query whose outputs are the rule instances of one derivation of a fact.
 *
 * <p>It takes the strata from the fact down. In each, it finds the instances that derive the rows
 * that are <em>asked</em> for, and in a recursion those of their premises too: the <em>cone</em>.
 * It chooses one instance for each row, by {@link ProofHeights}, and follows the chosen ones from
 * the asked rows. Only the instances that are <em>used</em> on that walk are output, and only their
 * premises are asked of lower strata.
 */
final class ProofQuery {
  /** An output whose rows are matches of the body. */
  record Matches(Literal.Atom output, List<Literal> body, List<Aggregated> aggregates) {}

  /**
   * The matches that are shown of an aggregate.
   *
   * @param sizes an output of each group, and the number of all its matches; none for an extreme
   */
  record Aggregated(Literal.Aggregate aggregate, Optional<Literal.Atom> sizes, Matches matches) {}

  /** The instances of a rule that are used. The head is in terms of their variables. */
  record Instances(Rule rule, Literal.Atom head, Matches matches) {}

  /** A relation that pairs rows of a {@code count} relation with the values that they count. */
  record Members(Literal.Atom pairs, Literal.Atom row, Literal.Atom value) {}

  private record Candidates(Rule rule, Literal.Atom head, List<Literal> body, Literal.Atom rows) {
    Candidates with(Literal.Atom fewer) {
      return new Candidates(rule, head, body, fewer);
    }
  }

  /** An aggregate's groups, and all the matches of its body in those. */
  private record Grouped(Literal.Atom groups, List<Literal> body, Literal.Atom matches) {}

  /** The conditions that the instances of a rule must meet. */
  private interface Reading {
    List<Literal> of(Literal.Atom head, List<Literal> body);
  }

  private static final Term ANY = Literals.counter("any");

  private final RewrittenProgram program;
  private final ProofSearch search;
  private final Map<String, String> helpers = new HashMap<>();
  private final Literal.Atom present;
  private final List<Instances> instances = new ArrayList<>();
  private final List<Members> counts = new ArrayList<>();
  private final Map<String, Literal.Atom> superseded = new TreeMap<>();

  ProofQuery(Program source, Relation relation, ProofSearch search) {
    this.program = new RewrittenProgram(source, relation);
    this.search = search;
    Literal.Atom fact = new Literal.Atom(relation.name(), program.goal().arguments());
    present =
        program.output(program.derive("present", fact.arguments(), List.of(program.goal(), fact)));
    program.rule(asked(fact), List.of(present));
    program.strata().reversed().forEach(this::explain);
  }

  RewrittenProgram program() {
    return program;
  }

  /** The output that has the fact, if its relation has. */
  Literal.Atom present() {
    return present;
  }

  List<Instances> instances() {
    return instances;
  }

  List<Members> counts() {
    return counts;
  }

  /** By relation, the output of the rows that are used but are not final. */
  Map<String, Literal.Atom> superseded() {
    return superseded;
  }

  private void explain(Stratum stratum) {
    if (stratum.recursive()) {
      explainRecursion(stratum);
      return;
    }
    List<Candidates> all =
        stratum.rules().stream()
            .map(rule -> candidates(rule, this::asked, (_, body) -> body))
            .toList();
    walk(stratum, chooseOne(all), members(stratum, all, this::asked, _ -> List.of()), this::asked);
  }

  private void explainRecursion(Stratum stratum) {
    List<Literal.Atom> rows = stratum.relations().stream().map(this::anyRow).toList();
    boolean inRounds = search.rounds() > 0 && rows.stream().anyMatch(row -> markOf(row).improves());
    ProofHeights heights = new ProofHeights(program, stratum);
    UnaryOperator<Literal.Atom> cone = row -> helper("cone", row);
    UnaryOperator<Literal.Atom> used = row -> helper("used", row);
    Reading reading =
        inRounds
            ? (head, body) -> withSupersededRows(head, body, heights)
            : withFinalRows(stratum, heights);

    rows.forEach(row -> program.rule(cone.apply(row), List.of(asked(row))));
    List<Candidates> all =
        stratum.rules().stream().map(rule -> candidates(rule, cone, reading)).toList();
    for (Candidates each : all) {
      widenCone(stratum, each.rows, each.body, cone);
    }
    List<Members> members =
        members(stratum, all, cone, count -> inRounds ? countedBy(count, heights) : List.of());
    if (inRounds) {
      heights.addRounds(
          search.rounds(), stratum.isOrdered() ? keysBeneath(stratum, heights) : this::asked);
    } else {
      measure(heights, all, members);
    }
    List<Candidates> chosen =
        chooseOne(all.stream().map(each -> descending(each, heights)).toList());

    // The values that a count leaves out must not rest on the count either.
    ProofHeights wellFounded =
        inRounds || members.isEmpty()
            ? heights
            : measure(new ProofHeights(program, stratum), chosen, members);
    for (Literal.Atom row : rows) {
      program.rule(used.apply(row), List.of(asked(row), wellFounded.ofRow(row, ANY)));
      if (inRounds && markOf(row).improves()) {
        List<Integer> columns = IntStream.range(0, row.arguments().size()).boxed().toList();
        List<Literal> body =
            List.of(
                used.apply(row), new Literal.Negation(row.relation(), columns, row.arguments()));
        superseded.put(
            row.relation(), program.output(program.derive("superseded", row.arguments(), body)));
      }
    }
    walk(stratum, chosen, members, used);
  }

  /** The keys that the asked rows could rest on. Unlike the cone, they depend on no height. */
  private UnaryOperator<Literal.Atom> keysBeneath(Stratum stratum, ProofHeights heights) {
    UnaryOperator<Literal.Atom> beneath =
        row -> helper("beneath", new Literal.Atom(row.relation(), heights.keyOf(row)));
    stratum.relations().stream()
        .map(this::anyRow)
        .forEach(row -> program.rule(beneath.apply(row), List.of(asked(row))));
    for (Rule rule : stratum.rules()) {
      Candidates all = candidates(rule, beneath, (_, body) -> body);
      widenCone(stratum, all.rows, all.body, beneath);
    }
    return beneath;
  }

  /** Adds the rows of the recursion that these matches of the body read, within aggregates too. */
  private void widenCone(
      Stratum stratum, Literal.Atom matches, List<Literal> body, UnaryOperator<Literal.Atom> cone) {
    Literals.atomsOf(stratum.relations(), body)
        .forEach(premise -> program.rule(cone.apply(premise), List.of(matches)));
    for (Literal.Aggregate aggregate : Lists.ofKind(Literal.Aggregate.class, body)) {
      if (aggregate.relations().anyMatch(stratum.relations()::contains)) {
        Grouped inner = grouped(matches, aggregate);
        widenCone(stratum, inner.matches, inner.body, cone);
      }
    }
  }

  /** The instances of the rule that derive a wanted row, or give a value to a wanted count. */
  private Candidates candidates(Rule rule, UnaryOperator<Literal.Atom> wanted, Reading reading) {
    List<Literal> named = Literals.withNamedArguments(Lists.plus(rule.body(), rule.head()), "");
    Literal.Atom head = (Literal.Atom) named.getLast();
    List<Literal> body = named.subList(0, named.size() - 1);
    Literal.Atom row =
        markOf(head) == Relation.Mark.COUNT
            ? new Literal.Atom(head.relation(), Lists.plus(Literals.key(head.arguments()), ANY))
            : head;
    return new Candidates(
        rule,
        head,
        body,
        program.derive(
            "instances_" + head.relation(),
            Literals.variables(List.of(), body),
            Lists.concat(List.of(wanted.apply(row)), reading.of(head, body))));
  }

  /** Adds to a body what a linear search demands of it, and writes the rules of the base rows. */
  private Reading withFinalRows(Stratum stratum, ProofHeights heights) {
    List<Rule> rules = stratum.rules();
    if (!search.linear()
        || rules.stream().allMatch(rule -> heights.premises(rule.head(), rule.body()).size() <= 1)
        || rules.stream().anyMatch(rule -> markOf(rule.head()) == Relation.Mark.COUNT)) {
      return (_, body) -> body;
    }
    rules.stream()
        .filter(rule -> heights.premises(rule.head(), rule.body()).isEmpty())
        .forEach(rule -> program.rule(helper("base", rule.head()), rule.body()));
    return (head, body) ->
        Lists.concat(
            body,
            heights.premises(head, body).stream().skip(1).map(row -> helper("base", row)).toList());
  }

  private static List<Literal> withSupersededRows(
      Literal.Atom head, List<Literal> body, ProofHeights heights) {
    List<Literal.Atom> premises = heights.premises(head, body);
    return IntStream.range(0, body.size())
        .mapToObj(at ->
            body.get(at) instanceof Literal.Atom atom && premises.contains(atom)
                ? heights.ofRow(atom, Literals.counter("round" + at))
                : body.get(at))
        .toList();
  }

  /** The conditions under which a value had arrived when a count was reached. */
  private static List<Literal> countedBy(Members count, ProofHeights heights) {
    Term arrived = Literals.counter("arrived");
    Term reached = Literals.counter("reached");
    return List.of(
        heights.ofHead(count.value, arrived),
        heights.ofRow(count.row, reached),
        Literals.test(arrived, ScalarOperator.LESS_OR_EQUAL, reached));
  }

  private List<Members> members(
      Stratum stratum,
      List<Candidates> all,
      UnaryOperator<Literal.Atom> wanted,
      Function<Members, List<Literal>> conditions) {
    all.stream()
        .filter(each -> markOf(each.head) == Relation.Mark.COUNT)
        .forEach(each -> program.rule(helper("values", each.head), List.of(each.rows)));
    List<Members> members = new ArrayList<>();
    for (String name : stratum.relations()) {
      Literal.Atom row = anyRow(name);
      if (markOf(row) == Relation.Mark.COUNT) {
        Term counted = Literals.fresh("counted", program.original(name).types().getLast());
        Members count =
            new Members(
                program.declare("members_" + name, Lists.plus(row.arguments(), counted)),
                row,
                new Literal.Atom(name, Lists.plus(Literals.key(row.arguments()), counted)));
        List<Literal> body = List.of(wanted.apply(row), helper("values", count.value));
        program.rule(count.pairs, Lists.concat(body, conditions.apply(count)));
        members.add(count);
      }
    }
    return members;
  }

  private static ProofHeights measure(
      ProofHeights heights, List<Candidates> candidates, List<Members> members) {
    candidates.forEach(each -> heights.addInstances(each.rows, each.head, each.body));
    members.forEach(count -> heights.addCount(count.pairs, count.row, count.value));
    return heights;
  }

  private Candidates descending(Candidates all, ProofHeights heights) {
    return all.with(where("descending", all.rows, heights.descends(all.head, all.body)));
  }

  /** For each head, the first instance of the first rule that has one. */
  private List<Candidates> chooseOne(List<Candidates> all) {
    Map<String, Long> rules =
        all.stream()
            .collect(Collectors.groupingBy(each -> each.head.relation(), Collectors.counting()));
    List<Candidates> chosen = new ArrayList<>();
    for (Candidates each : all) {
      Literal.Atom rows = each.rows;
      if (rules.getOrDefault(each.head.relation(), 0L) > 1) {
        List<Term> numbered = Lists.plus(each.head.arguments(), Literals.number(chosen.size()));
        Literal.Atom firstRule =
            helper("rule", new Literal.Atom(each.head.relation(), numbered), Relation.Mark.MIN);
        program.rule(firstRule, List.of(rows));
        rows = where("of_first_rule", rows, List.of(firstRule));
      }
      chosen.add(
          each.with(
              program.first(
                  rows, List.copyOf(each.head.variables()), Literals.choices(each.body))));
    }
    return chosen;
  }

  private void walk(
      Stratum stratum,
      List<Candidates> chosen,
      List<Members> members,
      UnaryOperator<Literal.Atom> used) {
    for (Members count : members) {
      List<Term> row = count.row.arguments();
      Literal.Atom first = program.first(count.pairs, row, count.pairs.arguments());
      Literal.Atom shown = program.output(where("shown", first, List.of(used.apply(count.row))));
      program.rule(shown, List.of(count.pairs, used.apply(count.row), isFew(row.getLast())));
      program.rule(helper("used_values", count.value), List.of(shown));
      counts.add(new Members(shown, count.row, count.value));
    }
    for (Candidates each : chosen) {
      boolean isCounted = markOf(each.head) == Relation.Mark.COUNT;
      Literal.Atom head = isCounted ? helper("used_values", each.head) : used.apply(each.head);
      Literal.Atom steps = program.output(where("steps", each.rows, List.of(head)));
      List<Literal> body = each.rule.text().isEmpty() ? List.of() : each.body;
      UnaryOperator<Literal.Atom> wanted =
          row -> stratum.relations().contains(row.relation()) ? used.apply(row) : asked(row);
      // Which steps are used may depend on the matches that are shown, so those cannot depend on
      // it.
      Literal.Atom possible = stratum.isOrdered() ? each.rows : steps;
      instances.add(new Instances(each.rule, each.head, follow(steps, possible, body, wanted)));
    }
  }

  /**
   * Wants the rows that these matches of the body read.
   *
   * @param possible has all of them. Its aggregates choose their matches to show
   */
  private Matches follow(
      Literal.Atom matches,
      Literal.Atom possible,
      List<Literal> body,
      UnaryOperator<Literal.Atom> wanted) {
    Literals.atoms(body).stream()
        .filter(premise -> !program.isOnlyGiven(premise.relation()))
        .forEach(premise -> program.rule(wanted.apply(premise), List.of(matches)));
    return new Matches(
        matches,
        body,
        Lists.ofKind(Literal.Aggregate.class, body).stream()
            .map(aggregate -> followAggregate(matches, possible, aggregate, wanted))
            .toList());
  }

  private Grouped grouped(Literal.Atom enclosing, Literal.Aggregate aggregate) {
    List<Term> group = List.copyOf(aggregate.variables());
    Literal.Atom groups = program.derive("groups", group, List.of(enclosing));
    List<Literal> body = Literals.withNamedArguments(aggregate.body(), groups.relation());
    List<Literal> chosen = new ArrayList<>(List.of(groups));
    aggregate.guard().ifPresent(guard -> chosen.add(new Literal.Test(guard)));
    return new Grouped(
        groups,
        body,
        program.derive("matches", Literals.variables(group, body), Lists.concat(chosen, body)));
  }

  /** A {@code min} or {@code max} rests on one match that reaches it. */
  private Aggregated followAggregate(
      Literal.Atom enclosing,
      Literal.Atom possible,
      Literal.Aggregate aggregate,
      UnaryOperator<Literal.Atom> wanted) {
    Grouped grouped = grouped(possible, aggregate);
    Literal.Atom groups = grouped.groups;
    List<Term> group = groups.arguments();
    List<Literal> body = grouped.body;
    Literal.Atom all = grouped.matches;
    List<Literal> isUsed =
        enclosing.equals(possible)
            ? List.of()
            : List.of(program.derive("used_groups", group, List.of(enclosing)));
    Function<Literal.Atom, Matches> showing =
        shown -> follow(program.output(where("used_matches", shown, isUsed)), shown, body, wanted);
    if (Literals.isExtreme(aggregate)) {
      Literal reaches = new Literal.Equality(aggregate.result(), aggregate.value().orElseThrow());
      Literal.Atom shown =
          showFirst(where("extreme", all, List.of(reaches)), group, Literals.choices(body));
      return new Aggregated(aggregate, Optional.empty(), showing.apply(shown));
    }
    Literal.Atom ways = sizesOf(all, groups, aggregate);
    Literal.Atom shown = showFirst(all, group, Literals.choices(body));
    program.rule(shown, List.of(all, ways, isFew(ways.arguments().getLast())));
    Literal.Atom sizes = ways;
    if (!aggregate.bodyAsWritten().equals(aggregate.body())) {
      // Several ways to reach a nested aggregate's witnesses are one match.
      List<Term> counted = Lists.concat(group, List.copyOf(aggregate.locals()));
      sizes = sizesOf(program.derive("counted", counted, List.of(all)), groups, aggregate);
    }
    return new Aggregated(
        aggregate,
        Optional.of(program.output(where("used_sizes", sizes, isUsed))),
        showing.apply(shown));
  }

  private Literal.Atom sizesOf(Literal.Atom rows, Literal.Atom groups, Literal.Aggregate of) {
    Term.Variable size = Literals.counter("size");
    Literal count =
        new Literal.Aggregate(
            Literal.Aggregate.Function.COUNT,
            size,
            Optional.empty(),
            List.of(rows),
            of.variables(),
            Lists.without(rows.variables(), of.variables()),
            0,
            0,
            Optional.empty());
    return program.derive("sizes", Lists.plus(groups.arguments(), size), List.of(groups, count));
  }

  private Literal.Atom showFirst(Literal.Atom rows, List<Term> group, List<Term> choices) {
    return program.derive("shown", rows.arguments(), List.of(program.first(rows, group, choices)));
  }

  private Literal isFew(Term matches) {
    return Literals.test(
        matches, ScalarOperator.LESS_OR_EQUAL, Literals.number(search.mostMatches()));
  }

  private Literal.Atom where(String role, Literal.Atom rows, List<Literal> conditions) {
    return conditions.isEmpty()
        ? rows
        : program.derive(role, rows.arguments(), Lists.concat(List.of(rows), conditions));
  }

  private Literal.Atom asked(Literal.Atom row) {
    return helper("asked", row);
  }

  private Literal.Atom helper(String role, Literal.Atom row) {
    return helper(role, row, Relation.Mark.NONE);
  }

  /** The same arguments, in the one relation that has this role for the row's relation. */
  private Literal.Atom helper(String role, Literal.Atom row, Relation.Mark mark) {
    return new Literal.Atom(
        helpers.computeIfAbsent(
            role + " " + row.relation(),
            _ -> program.declare(role + "_" + row.relation(), row.arguments(), mark).relation()),
        row.arguments());
  }

  private Literal.Atom anyRow(String relation) {
    return new Literal.Atom(relation, Literals.row(program.original(relation).readTypes()));
  }

  private Relation.Mark markOf(Literal.Atom atom) {
    return program.original(atom.relation()).mark();
  }
}
