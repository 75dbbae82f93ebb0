package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.plan.ScalarOperator;

/**
 * Restricts an ordered recursion to the keys that the rest of the program asks for, and to those
 * that they read. A cycle or an evaluation error among other keys then does not count. So unlike
 * magic sets this is part of the language, and depends on the program's text alone.
 *
 * <p>It applies if no relation of the recursion is required whole, and each reader gives the whole
 * key, by a constant or by a relation that the recursion does not read.
 */
public final class AskedKeys {
  private static final String PREFIX = "asked keys of ";

  private final Program program;
  private final Stratum stratum;
  private final KeyOrder order;

  /** The relations that depend on the recursion, and so cannot restrict it. */
  private final Set<String> later = new HashSet<>();

  private final Set<String> ownInputs = new HashSet<>();
  private final List<Rule> asking = new ArrayList<>();

  private AskedKeys(Program program, Stratum stratum) {
    this.program = program;
    this.stratum = stratum;
    order = KeyOrder.of(stratum, program::relation).orElseThrow();
    later.addAll(stratum.relations());
    for (Stratum each : program.strata()) {
      if (relationsRead(each).anyMatch(later::contains)) {
        later.addAll(each.relations());
      }
    }
    relationsRead(stratum).forEach(ownInputs::add);
  }

  /**
   * The rules keep their numbers. Those that derive the asked keys are only in the strata, each
   * under the number of the rule that it was taken from, and their own errors do not count.
   */
  public static Program restrict(Program written) {
    Program program = written;
    for (Stratum ordered : written.strata().reversed()) {
      if (ordered.isOrdered() && StepOrder.of(ordered, written::relation).isEmpty()) {
        Stratum current =
            program.strata().stream()
                .filter(each -> each.relations().contains(ordered.relations().getFirst()))
                .findFirst()
                .orElseThrow();
        program = new AskedKeys(program, current).restricted().orElse(program);
      }
    }
    return program;
  }

  /** Whether the relation is one that {@link #restrict} has added. */
  public static boolean isAskedKeys(String relation) {
    return relation.startsWith(PREFIX);
  }

  private static Stream<String> relationsRead(Stratum stratum) {
    return stratum.rules().stream()
        .flatMap(rule -> rule.body().stream())
        .flatMap(Literal::relations);
  }

  private Optional<Program> restricted() {
    Set<String> needed = program.neededRelations();
    List<Rule> all = program.strata().stream().flatMap(each -> each.rules().stream()).toList();
    if (order.relations().stream().anyMatch(Relation::isRequired)
        || !all.stream()
            .filter(rule ->
                needed.contains(rule.head().relation()) && !order.contains(rule.head().relation()))
            .allMatch(rule -> addReader(rule, rule.body(), List.of()))
        || !stratum.rules().stream().allMatch(this::passOn)) {
      return Optional.empty();
    }
    List<Relation> relations =
        Stream.concat(program.relations().stream(), order.relations().stream().map(this::askedOf))
            .toList();
    List<Rule> rules = Stream.concat(all.stream().map(this::guarded), asking.stream()).toList();
    return Optional.of(
        new Program(
            relations,
            program.rules().stream().map(this::guarded).toList(),
            program.facts(),
            new DependencyGraph(relations, rules).strata(),
            program.parameters(),
            program.disabledPasses(),
            program.warnings()));
  }

  private Relation askedOf(Relation relation) {
    List<Relation.Column> columns =
        order.keyColumns(relation.name()).stream().map(relation.columns()::get).toList();
    return new Relation(
        PREFIX + relation.name(),
        columns,
        Mark.NONE,
        List.of(),
        List.of(),
        false,
        Optional.empty());
  }

  private Rule guarded(Rule rule) {
    if (!order.contains(rule.head().relation())) {
      return rule;
    }
    List<Literal> body =
        Stream.concat(Stream.of(asked(rule.head())), rule.body().stream()).toList();
    return new Rule(rule.number(), rule.position(), rule.text(), rule.head(), body);
  }

  private Literal.Atom asked(Literal.Atom row) {
    return new Literal.Atom(
        PREFIX + row.relation(),
        order.keyColumns(row.relation()).stream().map(row.arguments()::get).toList());
  }

  /**
   * Asks for the keys that a body outside the recursion reads. False if it does not narrow them.
   */
  private boolean addReader(Rule rule, List<Literal> body, List<Literal> enclosing) {
    List<Literal> beside =
        Stream.concat(enclosing.stream(), body.stream().filter(this::mayAsk)).toList();
    return body.stream()
        .filter(literal -> literal.relations().anyMatch(order::contains))
        .allMatch(literal ->
            switch (literal) {
              case Literal.Atom atom -> ask(rule, asked(atom), beside);
              case Literal.Negation(String relation, List<Integer> columns, List<Term> arguments) ->
                  columns.containsAll(order.keyColumns(relation))
                      && ask(
                          rule,
                          new Literal.Atom(
                              PREFIX + relation,
                              order.keyColumns(relation).stream()
                                  .map(columns::indexOf)
                                  .map(arguments::get)
                                  .toList()),
                          beside);
              default -> addReader(rule, ((Literal.Aggregate) literal).body(), beside);
            });
  }

  /** Atoms and comparisons that compute nothing, and so cannot fail. */
  private boolean mayAsk(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom ->
          !later.contains(atom.relation()) && computesNothing(atom.arguments());
      case Literal.Equality equality -> computesNothing(equality.terms());
      case Literal.Test(Term.Apply(ScalarOperator operator, List<Term> operands, _)) ->
          operator.compareTo(ScalarOperator.EQUAL) >= 0 && computesNothing(operands);
      default -> false;
    };
  }

  private static boolean computesNothing(List<Term> terms) {
    return terms.stream().noneMatch(Term.Apply.class::isInstance);
  }

  private boolean ask(Rule reader, Literal.Atom key, List<Literal> beside) {
    List<Literal> linked = Evaluable.byLookupsFrom(key.variables(), beside).literals();
    Evaluable body = Evaluable.from(List.of(), linked);
    asking.add(new Rule(reader.number(), reader.position(), reader.text(), key, body.literals()));
    return computesNothing(key.arguments())
        && body.variables().containsAll(key.variables())
        && (key.variables().isEmpty()
            || body.literals().stream().anyMatch(each -> narrows(each, key, body.literals())));
  }

  private boolean narrows(Literal literal, Literal.Atom key, List<Literal> body) {
    return switch (literal) {
      case Literal.Atom atom ->
          !ownInputs.contains(atom.relation())
              || atom.arguments().stream().anyMatch(Term.Value.class::isInstance);
      case Literal.Equality equality ->
          equality.variables().size() == 1
              && Stream.concat(Stream.of(key), body.stream())
                  .anyMatch(each ->
                      each instanceof Literal.Atom
                          && each.variables().containsAll(equality.variables()));
      default -> true;
    };
  }

  /** Asks for the keys that an asked one reads. False if those might never run out. */
  private boolean passOn(Rule rule) {
    SplitRule split = order.split(rule);
    for (SplitBody.Read read : order.reads(split)) {
      List<Literal> links = new ArrayList<>(List.of(asked(split.head())));
      // An aggregate might be told its groups by this recursion alone, which takes rounds.
      read.links().stream()
          .filter(each ->
              !(each instanceof Literal.Aggregate)
                  && each.relations().noneMatch(this::isPossibleKeys))
          .forEach(links::add);
      Set<Variable> found = new HashSet<>(split.key());
      found.addAll(Evaluable.from(List.of(), links.subList(1, links.size())).variables());
      if (!found.containsAll(order.keyOf(read.atom()))) {
        return false;
      }
      List<Literal> body = Evaluable.from(List.of(), links).literals();
      asking.add(new Rule(rule.number(), rule.position(), rule.text(), asked(read.atom()), body));
    }
    return true;
  }

  private boolean isPossibleKeys(String relation) {
    return stratum.relations().stream().map(KeyOrder::possibleKeys).anyMatch(relation::equals);
  }
}
