package org.accrete.compiler.why;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.syntax.SourcePrinter;

/** The outputs of a rewritten program, read as values for the variables of its atoms. */
final class Findings {
  private final Function<String, List<List<Term.Value>>> outputs;
  private final Map<String, Map<List<Term>, List<Match>>> indexes = new HashMap<>();
  private final ToIntFunction<String> arities;

  /** Values for some variables. */
  record Match(Map<Term, Term> values) {
    Term valueOf(Term term) {
      return values.getOrDefault(term, term);
    }

    List<Term> valuesOf(List<? extends Term> terms) {
      return terms.stream().map(this::valueOf).toList();
    }

    Literal.Atom row(Literal.Atom atom) {
      return new Literal.Atom(atom.relation(), valuesOf(atom.arguments()));
    }

    long number(Term term) {
      return ((Term.Constant) valueOf(term)).bits();
    }
  }

  Findings(RewrittenProgram program, Function<String, List<List<Term.Value>>> outputs) {
    this.outputs = outputs;
    arities = name -> program.original(name).arity();
  }

  /** In order of their values, so that an explanation does not depend on where rows were kept. */
  List<Match> all(Literal.Atom output) {
    return outputs.apply(output.relation()).stream()
        .sorted(Findings::compare)
        .map(row -> match(output, row))
        .toList();
  }

  /** The rows whose first columns have these values. An output is always asked for as many. */
  List<Match> beginningWith(Literal.Atom output, List<Term> key) {
    List<Term> columns = output.arguments().subList(0, key.size());
    return indexes
        .computeIfAbsent(
            output.relation(),
            _ -> all(output).stream().collect(Collectors.groupingBy(row -> row.valuesOf(columns))))
        .getOrDefault(key, List.of());
  }

  /** A row of values, as a program writes it. */
  String text(Literal.Atom row) {
    return new SourcePrinter(variable -> variable, arities).literal(row);
  }

  /**
   * The literals with the match's values, and with the names that the user gave other variables.
   */
  String text(List<Literal> literals, Match match) {
    List<Term.Variable> uses = new ArrayList<>();
    Function<Term.Variable, Term> counting =
        variable -> {
          uses.add(variable);
          return variable;
        };
    new SourcePrinter(counting, arities).body(literals);
    // Only an atom can have a `_`.
    literals.stream()
        .filter(literal -> !(literal instanceof Literal.Atom))
        .forEach(literal -> uses.addAll(literal.variables()));
    Function<Term.Variable, Term> shown =
        variable -> {
          String name = variable.name();
          if (!name.startsWith("#")) {
            name = name.replaceFirst("#.*", "");
          } else {
            name = Collections.frequency(uses, variable) == 1 ? "_" : name.replace('#', '_');
          }
          return match.values.getOrDefault(variable, new Term.Variable(name, variable.type()));
        };
    return new SourcePrinter(shown, arities).body(literals);
  }

  /** False for an equation that would read {@code 3 = 3} once it holds and has its values. */
  static boolean isWorthShowing(Literal literal) {
    return !(literal instanceof Literal.Equality) || Literals.computes(literal);
  }

  private static int compare(List<Term.Value> left, List<Term.Value> right) {
    int order = 0;
    for (int at = 0; at < left.size() && order == 0; at++) {
      order =
          switch (left.get(at)) {
            case Term.Text(String text) -> text.compareTo(((Term.Text) right.get(at)).text());
            case Term.Constant(long bits, _) ->
                Long.compare(bits, ((Term.Constant) right.get(at)).bits());
          };
    }
    return order;
  }

  private static Match match(Literal.Atom output, List<Term.Value> row) {
    Map<Term, Term> values = new HashMap<>();
    for (int column = 0; column < row.size(); column++) {
      values.put(output.arguments().get(column), row.get(column));
    }
    return new Match(values);
  }
}
