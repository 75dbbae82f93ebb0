package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.accrete.compiler.check.StepOffsets;
import org.accrete.compiler.check.StepRead;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** Writes one step's number into a body, in place of every variable that follows from it. */
final class StepSubstitution {
  private final long step;
  private final Function<StepRead, Literal> reading;

  /** The results and guards of ranges and aggregates, which must remain variables. */
  private final Set<Variable> pinned = new HashSet<>();

  /** {@code reading} rewrites each atom and negation, before the number is written into it. */
  StepSubstitution(long step, List<Literal> body, Function<StepRead, Literal> reading) {
    this.step = step;
    this.reading = reading;
    pin(body);
  }

  private void pin(List<Literal> body) {
    for (Literal literal : body) {
      if (literal instanceof Literal.Range range) {
        pinned.add(range.result());
      } else if (literal instanceof Literal.Aggregate aggregate) {
        pinned.add(aggregate.result());
        aggregate.guard().ifPresent(pinned::add);
        pin(aggregate.body());
      }
    }
  }

  /** Each literal keeps its place, by which an aggregate knows its repeated body. */
  List<Literal> body(List<Literal> body, StepOffsets offsets) {
    List<Literal> literals = new ArrayList<>();
    Set<Variable> variables = new LinkedHashSet<>();
    for (Literal literal : body) {
      literals.add(literal(literal, offsets));
      variables.addAll(literals.getLast().variables());
    }
    for (Variable variable : variables) {
      valueOf(variable, offsets)
          .ifPresent(value -> literals.add(new Literal.Equality(variable, value)));
    }
    return literals;
  }

  private Literal literal(Literal written, StepOffsets offsets) {
    boolean reads = written instanceof Literal.Atom || written instanceof Literal.Negation;
    return switch (reads ? reading.apply(new StepRead(written, offsets, false)) : written) {
      case Literal.Atom(String relation, List<Term> arguments) ->
          new Literal.Atom(relation, terms(arguments, offsets));
      case Literal.Negation(String relation, List<Integer> columns, List<Term> arguments) ->
          new Literal.Negation(relation, columns, terms(arguments, offsets));
      case Literal.Equality(Term left, Term right) ->
          new Literal.Equality(term(left, offsets), term(right, offsets));
      case Literal.Test(Term condition) -> new Literal.Test(term(condition, offsets));
      case Literal.Range(Variable result, Term from, Term to, Optional<Term> by) ->
          new Literal.Range(
              result, term(from, offsets), term(to, offsets), by.map(each -> term(each, offsets)));
      case Literal.Aggregate aggregate -> {
        StepOffsets inside = offsets.inside(aggregate);
        yield new Literal.Aggregate(
            aggregate.function(),
            aggregate.result(),
            aggregate.value().map(value -> term(value, inside)),
            body(aggregate.body(), inside),
            remaining(aggregate.outer(), inside),
            remaining(aggregate.locals(), inside),
            aggregate.repeated(),
            aggregate.fraction(),
            aggregate.guard());
      }
    };
  }

  private List<Variable> remaining(List<Variable> variables, StepOffsets offsets) {
    return variables.stream().filter(each -> term(each, offsets).equals(each)).toList();
  }

  List<Term> terms(List<Term> terms, StepOffsets offsets) {
    return terms.stream().map(each -> term(each, offsets)).toList();
  }

  private Term term(Term term, StepOffsets offsets) {
    return switch (term) {
      case Variable variable when !pinned.contains(variable) ->
          valueOf(variable, offsets).orElse(variable);
      case Term.Apply(ScalarOperator operator, List<Term> operands, Type type) ->
          valueOf(term, offsets)
              .orElseGet(() -> folded(new Term.Apply(operator, terms(operands, offsets), type)));
      default -> term;
    };
  }

  private Optional<Term> valueOf(Term term, StepOffsets offsets) {
    return offsets.of(term).map(offset -> number(step + offset));
  }

  /** Works out what rules commonly test of a counter, so that a step leaves out those that fail. */
  private static Term folded(Term.Apply apply) {
    if (apply.operands().size() != 2
        || !(apply.operands().getFirst() instanceof Term.Constant(long left, Type type))
        || !(apply.operands().getLast() instanceof Term.Constant(long right, _))
        || type != Type.NUMBER) {
      return apply;
    }
    return switch (apply.operator()) {
      case EQUAL -> truth(left == right);
      case NOT_EQUAL -> truth(left != right);
      case LESS -> truth(left < right);
      case LESS_OR_EQUAL -> truth(left <= right);
      case GREATER -> truth(left > right);
      case GREATER_OR_EQUAL -> truth(left >= right);
      case MODULO -> left >= 0 && right > 0 ? number(left % right) : apply;
      default -> apply;
    };
  }

  /** Whether a literal that it has written is false for every binding. */
  static boolean isFalse(Literal literal) {
    return literal.equals(new Literal.Test(truth(false)))
        || (literal instanceof Literal.Equality(Term.Constant left, Term.Constant right)
            && left.type() == Type.NUMBER
            && !left.equals(right));
  }

  private static Term truth(boolean holds) {
    return number(holds ? 1 : 0);
  }

  static Term number(long value) {
    return new Term.Constant(value, Type.NUMBER);
  }
}
