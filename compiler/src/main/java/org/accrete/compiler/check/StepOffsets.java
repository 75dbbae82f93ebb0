package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.query.Cancellation;

/**
 * How far the terms of one body lie from a given term, the <em>step</em>. It knows what follows
 * from equalities and comparisons whose sides are each a variable plus a constant.
 */
public final class StepOffsets {
  /** Constants are offsets from this. It is linked to the step only if that is a constant too. */
  private static final Variable ZERO = new Variable("#zero", Type.NUMBER);

  /** No rule has so many terms that offsets of this size could add up to an overflow. */
  private static final long LARGEST_CONSTANT = 1L << 48;

  private record Form(Variable base, long offset) {
    Form plus(long more) {
      return new Form(base, offset + more);
    }
  }

  /** A comparison that holds: {@code low + gap <= high}. */
  private record Comparison(Term low, long gap, Term high) {}

  private final Map<Variable, Long> offsets;
  private final List<Comparison> comparisons;

  private StepOffsets(Map<Variable, Long> offsets, List<Comparison> comparisons) {
    this.offsets = new HashMap<>(offsets);
    this.comparisons = new ArrayList<>(comparisons);
  }

  /** It knows nothing unless the step is a constant, or a variable plus a constant. */
  public static StepOffsets from(Term step, List<Literal> body) {
    StepOffsets known = new StepOffsets(Map.of(), List.of());
    formOf(step).ifPresent(form -> known.offsets.put(form.base, -form.offset));
    return known.learning(body, List.of());
  }

  /** What holds within an aggregate of this body. */
  public StepOffsets inside(Literal.Aggregate aggregate) {
    List<Variable> fixed = Stream.concat(Stream.of(ZERO), aggregate.outer().stream()).toList();
    return new StepOffsets(offsets, comparisons).learning(aggregate.body(), fixed);
  }

  /** The term less the step, if that is the same for all bindings. */
  public Optional<Long> of(Term term) {
    return formOf(term)
        .flatMap(form ->
            Optional.ofNullable(offsets.get(form.base)).map(offset -> offset + form.offset));
  }

  /** The most that the term less the step can be, if a comparison says so. */
  Optional<Long> atMost(Term term) {
    return formOf(term).stream()
        .flatMap(form ->
            comparisons.stream()
                .flatMap(each ->
                    formOf(each.low)
                        .filter(low -> low.base.equals(form.base) && !low.base.equals(ZERO))
                        .flatMap(low ->
                            of(each.high).map(high -> high - each.gap - low.offset + form.offset))
                        .stream()))
        .min(Long::compare);
  }

  /** The terms that the step may not pass, give or take a constant. */
  List<Term> ceilings() {
    return comparisons.stream()
        .filter(each -> of(each.low).isPresent())
        .map(Comparison::high)
        .toList();
  }

  /** Present if the body can hold at only one step. */
  public Optional<Long> onlyStep() {
    return Optional.ofNullable(offsets.get(ZERO)).map(offset -> -offset);
  }

  private StepOffsets learning(List<Literal> body, List<Variable> fixed) {
    for (int before = -1; offsets.size() > before; ) {
      Cancellation.check();
      before = offsets.size();
      for (Literal literal : body) {
        if (literal instanceof Literal.Equality(Term left, Term right)) {
          learn(left, right, fixed);
          learn(right, left, fixed);
        }
      }
    }
    for (Literal literal : body) {
      if (literal instanceof Literal.Test(Term.Apply(var operator, List<Term> sides, _))) {
        Term left = sides.getFirst();
        Term right = sides.getLast();
        switch (operator) {
          case LESS -> comparisons.add(new Comparison(left, 1, right));
          case LESS_OR_EQUAL -> comparisons.add(new Comparison(left, 0, right));
          case GREATER -> comparisons.add(new Comparison(right, 1, left));
          case GREATER_OR_EQUAL -> comparisons.add(new Comparison(right, 0, left));
          default -> {}
        }
      }
    }
    return this;
  }

  private void learn(Term unknown, Term known, List<Variable> fixed) {
    formOf(unknown)
        .filter(form -> !fixed.contains(form.base))
        .ifPresent(form ->
            of(known).ifPresent(offset -> offsets.putIfAbsent(form.base, offset - form.offset)));
  }

  private static Optional<Form> formOf(Term term) {
    if (term.type() != Type.NUMBER) {
      return Optional.empty();
    }
    return switch (term) {
      case Variable variable -> Optional.of(new Form(variable, 0));
      case Term.Constant(long value, _)
          when -LARGEST_CONSTANT < value && value < LARGEST_CONSTANT ->
          Optional.of(new Form(ZERO, value));
      case Term.Apply(ScalarOperator operator, List<Term> sides, _)
          when operator == ScalarOperator.ADD || operator == ScalarOperator.SUBTRACT ->
          formOf(sides.getFirst())
              .flatMap(left ->
                  formOf(sides.getLast())
                      .flatMap(right -> combined(left, operator == ScalarOperator.ADD, right)));
      default -> Optional.empty();
    };
  }

  private static Optional<Form> combined(Form left, boolean adds, Form right) {
    if (right.base.equals(ZERO)) {
      return Optional.of(left.plus(adds ? right.offset : -right.offset));
    }
    return Optional.of(right.plus(left.offset)).filter(_ -> adds && left.base.equals(ZERO));
  }
}
