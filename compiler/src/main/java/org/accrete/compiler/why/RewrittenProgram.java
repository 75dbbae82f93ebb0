package org.accrete.compiler.why;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.SourcePosition;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.syntax.Lexer;
import org.accrete.compiler.syntax.SourcePrinter;
import org.accrete.compiler.syntax.Statement;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.Ordering;

/**
 * The text of a query that explains a fact. It begins with the rules on which the fact's relation
 * depends, without their outputs and checks, and takes further relations and rules.
 *
 * <p>A relation's given rows keep its name. If it also has rules or merges rows, all its rows are
 * in a relation of another name, so that the two can be told apart. Callers use the original names.
 */
final class RewrittenProgram {
  private static final int MOST_CHOICES = 6;

  /** No query may be longer, so writing more would only fill the heap. */
  private static final int MOST_CHARACTERS = 1 << 20;

  private final Program program;
  private final String prefix;
  private final List<Stratum> strata = new ArrayList<>();
  private final Map<String, Relation> originals = new HashMap<>();
  private final Map<String, Integer> arities = new HashMap<>();
  private final Map<String, String> printedNames = new HashMap<>();
  private final Set<String> given = new TreeSet<>();
  private final StringBuilder text = new StringBuilder(".pragma \"suppress-warnings\" \"*\"\n");
  private final SourcePrinter printer =
      new SourcePrinter(
          RewrittenProgram::spelling, name -> Objects.requireNonNull(arities.get(name)));
  private final Literal.Atom goal;
  private int questions;
  private int aliases;

  RewrittenProgram(Program program, Relation asked) {
    this.program = program;
    program.relations().forEach(relation -> originals.put(relation.name(), relation));
    prefix =
        Stream.iterate("why_", shorter -> shorter + "_")
            .filter(start -> originals.keySet().stream().noneMatch(name -> name.startsWith(start)))
            .findFirst()
            .orElseThrow();
    program.disabledPasses().forEach(this::disable);
    goal = declare("goal", Literals.row(asked.readTypes()));
    Set<String> needed = program.neededBy(List.of(asked.name()));
    program.strata().stream()
        .filter(stratum -> stratum.relations().stream().anyMatch(needed::contains))
        .forEach(this::copy);
  }

  void disable(String pass) {
    text.append(".pragma \"disable-passes\" " + Lexer.quoted(pass) + "\n");
  }

  /** The relation whose one row is the fact. The row comes with the query, as a fact. */
  Literal.Atom goal() {
    return goal;
  }

  String goalOf(Literal.Atom fact) {
    return printer.literal(new Literal.Atom(goal.relation(), fact.arguments()));
  }

  /** The strata that have rules. A rule with no text copies a relation's given rows. */
  List<Stratum> strata() {
    return strata;
  }

  Relation original(String name) {
    return Objects.requireNonNull(originals.get(name));
  }

  /** Whether all of an original relation's rows are given, and are read as they are. */
  boolean isOnlyGiven(String name) {
    return !printedNames.containsKey(name);
  }

  /** The original relations that can take facts. */
  Set<String> given() {
    return given;
  }

  String text() {
    return text + ".input " + goal.relation() + "\n";
  }

  Literal.Atom declare(String role, List<Term> columns) {
    return declare(role, columns, Relation.Mark.NONE);
  }

  /** Declares a new relation with a column for each term, and returns its atom of those terms. */
  Literal.Atom declare(String role, List<Term> columns, Relation.Mark mark) {
    String name = prefix + role.replace('.', '_') + "_" + arities.size();
    writeDeclaration(
        name,
        IntStream.range(0, columns.size())
            .mapToObj(at -> new Relation.Column("c" + at, columns.get(at).type()))
            .toList(),
        mark);
    return new Literal.Atom(name, columns);
  }

  /** Declares a relation, and gives it a first rule. */
  Literal.Atom derive(String role, List<Term> columns, List<Literal> body) {
    return derive(role, columns, Relation.Mark.NONE, body);
  }

  Literal.Atom derive(String role, List<Term> columns, Relation.Mark mark, List<Literal> body) {
    Literal.Atom head = declare(role, columns, mark);
    rule(head, body);
    return head;
  }

  void rule(Literal.Atom head, List<Literal> body) {
    if (text.length() > MOST_CHARACTERS) {
      throw new WhyQuestion.Failure("it depends on too many rules; ask about an earlier relation");
    }
    text.append(printer.literal(printable(head)))
        .append(" :- ")
        .append(printer.body(body.stream().map(this::printable).toList()))
        .append(".\n");
  }

  /**
   * Of each group of rows, the first in the order of {@code choices}. Each choice takes two strata,
   * so only a few are made, and wide rows that agree in those all stay.
   */
  Literal.Atom first(Literal.Atom rows, List<Term> group, List<Term> choices) {
    Literal.Atom remaining = rows;
    for (Term choice : Lists.without(choices, group).stream().limit(MOST_CHOICES).toList()) {
      Literal.Atom least =
          derive("least", Lists.plus(group, choice), Relation.Mark.MIN, List.of(remaining));
      remaining = derive("first", rows.arguments(), List.of(remaining, least));
    }
    return remaining;
  }

  Literal.Atom output(Literal.Atom relation) {
    text.append(".output ").append(relation.relation()).append('\n');
    return relation;
  }

  private void copy(Stratum stratum) {
    List<Rule> rules = new ArrayList<>();
    for (String name : stratum.relations()) {
      Relation relation = original(name);
      if (stratum.rules().isEmpty()
          && !relation.mark().improves()
          && (relation.isInput() || !name.startsWith(Statement.Query.relation(1)))) {
        declareGiven(relation);
        continue;
      }
      List<Term> row = Literals.row(relation.types());
      printedNames.put(name, declare(name, row, relation.mark()).relation());
      if (relation.isInput() || !program.factsOf(name).isEmpty()) {
        rules.add(
            new Rule(
                -1,
                new SourcePosition("", 0, 0),
                "",
                new Literal.Atom(name, row),
                List.of(givenRows(relation, row))));
      }
    }
    rules.addAll(stratum.rules());
    if (rules.isEmpty() && isOnlyGiven(stratum.relations().getFirst())) {
      return;
    }
    strata.add(new Stratum(stratum.relations(), rules, stratum.recursive()));
    Relation first = original(stratum.relations().getFirst());
    if (first.ordering().isLimited()) {
      copyLimited(first, rules);
    } else {
      rules.forEach(rule -> rule(rule.head(), rule.body()));
    }
  }

  private Literal.Atom givenRows(Relation relation, List<Term> row) {
    if (!relation.isInput()) {
      Literal.Atom facts = declare("facts", row);
      writeFacts(relation, facts.relation());
      return facts;
    }
    declareGiven(relation);
    return unrenamed(relation.name(), row);
  }

  /** An atom that is printed with this very name, even if the original of that name has another. */
  private Literal.Atom unrenamed(String name, List<Term> row) {
    String alias = "unrenamed " + name;
    printedNames.put(alias, name);
    return new Literal.Atom(alias, row);
  }

  /** Only a question can have a limit. */
  private void copyLimited(Relation relation, List<Rule> rules) {
    List<Term> row = Literals.row(relation.types());
    Literal.Atom all = declare("unlimited", row);
    rules.forEach(
        rule -> rule(new Literal.Atom(all.relation(), rule.head().arguments()), rule.body()));
    Ordering ordering = relation.ordering();
    StringJoiner order = new StringJoiner(", ", " order by ", "").setEmptyValue("");
    ordering
        .keys()
        .forEach(key ->
            order.add(printer.term(row.get(key.column())) + (key.descending() ? " desc" : "")));
    StringJoiner per = new StringJoiner(", ", " per ", "").setEmptyValue("");
    ordering.per().forEach(column -> per.add(printer.term(row.get(column))));
    text.append("?- " + printer.literal(all) + order + " limit " + ordering.limit() + per + " .\n");
    rule(
        new Literal.Atom(relation.name(), row),
        List.of(unrenamed(Statement.Query.relation(++questions), row)));
  }

  private void declareGiven(Relation relation) {
    if (!given.add(relation.name())) {
      return;
    }
    writeDeclaration(relation.name(), relation.columns(), Relation.Mark.NONE);
    writeFacts(relation, relation.name());
    boolean isRedirected = relation.inputs().stream().anyMatch(IoDirective::namesDataset);
    for (IoDirective input : relation.inputs()) {
      if (isRedirected && !input.namesDataset() && input.snapshotsOf().isEmpty()) {
        continue;
      }
      StringJoiner options = new StringJoiner(", ", "(", ")").setEmptyValue("");
      input.parameters().forEach((key, value) -> options.add(key + "=" + Lexer.quoted(value)));
      text.append(".input ").append(relation.name()).append(options).append('\n');
      input.snapshotsOf().flatMap(program::find).ifPresent(this::declareGiven);
    }
  }

  private void writeFacts(Relation relation, String name) {
    for (Fact fact : program.factsOf(relation.name())) {
      text.append(printer.literal(new Literal.Atom(name, List.copyOf(fact.values()))))
          .append(".\n");
    }
  }

  private void writeDeclaration(String name, List<Relation.Column> columns, Relation.Mark mark) {
    arities.put(name, columns.size());
    text.append(declaration(name, columns, mark)).append('\n');
  }

  static String declaration(String name, List<Relation.Column> columns, Relation.Mark mark) {
    List<String> written = new ArrayList<>();
    for (Relation.Column column : columns) {
      boolean isMarked = mark.improves() && written.size() == columns.size() - 1;
      written.add(
          (isMarked ? SourcePrinter.lowerCase(mark) + " " : "")
              + column.name()
              + ": "
              + SourcePrinter.lowerCase(column.type()));
    }
    return ".decl " + SourcePrinter.call(name, written);
  }

  private Literal printable(Literal literal) {
    return switch (literal) {
      case Literal.Atom(String name, List<Term> arguments) ->
          new Literal.Atom(printedNames.getOrDefault(name, name), arguments);
      case Literal.Negation(String name, List<Integer> columns, List<Term> arguments) ->
          new Literal.Negation(printedNames.getOrDefault(name, name), columns, arguments);
      case Literal.Aggregate aggregate -> printableAggregate(aggregate);
      default -> literal;
    };
  }

  /** In source text, an outer variable in the aggregated value could be taken for a local one. */
  private Literal printableAggregate(Literal.Aggregate aggregate) {
    List<Literal> body = aggregate.bodyAsWritten().stream().map(this::printable).toList();
    Optional<Term> value = aggregate.value();
    if (value.isPresent() && !Collections.disjoint(value.get().variables(), aggregate.outer())) {
      Term alias = Literals.fresh("value" + aliases++, value.get().type());
      body = Lists.plus(body, new Literal.Equality(alias, value.get()));
      value = Optional.of(alias);
    }
    return Literals.reshaped(aggregate, aggregate.result(), value, body);
  }

  /** Different for different variables, and never a word of the language. */
  private static Term spelling(Term.Variable variable) {
    return new Term.Variable(
        "v_" + variable.name().replace("?", "?q").replace("#", "?_"), variable.type());
  }
}
