package org.accrete.compiler.why;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.syntax.SourcePrinter;

/** The outputs of a rewritten program, read as values for the variables of its atoms. */
final class Findings {
  /** The explanation would take more heap than it may. */
  static final class TooLarge extends RuntimeException {
    TooLarge() {
      super(null, null, false, false);
    }
  }

  /** A line as it is cited, in a step, and in the reply's JSON and text. */
  private static final int HEAP_PER_LINE = 200;

  private static final int HEAP_PER_CHARACTER = 8;

  private final UnkeptColumns unkept;
  private final LongPredicate reserve;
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

  /** {@code reserve} is as {@link WhyQuestion.Evaluator#reserve}. */
  Findings(
      RewrittenProgram program,
      UnkeptColumns unkept,
      Function<String, List<List<Term.Value>>> outputs,
      LongPredicate reserve) {
    this.unkept = unkept;
    this.outputs = outputs;
    this.reserve = reserve;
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

  /**
   * Makes room for a line of the explanation. Many steps may repeat one rule, or cite the same
   * matches, so the size of the outputs does not bound these.
   *
   * @throws TooLarge if there is none
   */
  void reserveLine(String line) {
    if (!reserve.test(HEAP_PER_LINE + (long) HEAP_PER_CHARACTER * line.length())) {
      throw new TooLarge();
    }
  }

  /** A row of values, as a program writes it. */
  String text(Literal.Atom row) {
    return new SourcePrinter(variable -> variable, arities).literal(unkept.hiddenIn(row));
  }

  /**
   * The literals with the match's values, and with the names that the user gave other variables. It
   * makes room for them as a line.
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
    for (Term.Variable use : uses) {
      // A long symbol that is used often could fill the heap before the line is complete.
      if (match.valueOf(use) instanceof Term.Text(String symbol)) {
        reserveLine(symbol);
      }
    }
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
    String line =
        new SourcePrinter(shown, arities).body(literals.stream().map(unkept::hiddenIn).toList());
    reserveLine(line);
    return line;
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
