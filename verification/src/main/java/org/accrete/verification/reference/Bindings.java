package org.accrete.verification.reference;

import java.util.List;
import java.util.Objects;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.plan.ScalarOperator;
import org.jspecify.annotations.Nullable;

/** Values for some variables, as an immutable chain. */
record Bindings(String name, @Nullable Value value, @Nullable Bindings rest) {
  static final Bindings NONE = new Bindings("", null, null);
  private static final SymbolDictionary NO_SYMBOLS = new SymbolDictionary();

  /** These bindings with the term equal to the value, or null if it is not. */
  @Nullable Bindings unify(Term term, Value wanted) {
    if (term instanceof Term.Variable variable && find(variable) == null) {
      return new Bindings(variable.name(), wanted, this);
    }
    return valueOf(term).equals(wanted) ? this : null;
  }

  boolean knows(Term term) {
    return switch (term) {
      case Term.Variable variable -> find(variable) != null;
      case Term.Value _ -> true;
      case Term.Apply(var operator, var operands, _) when operator == ScalarOperator.IF ->
          knows(operands.getFirst()) && knowsChoice(operands);
      case Term.Apply apply -> knowsAll(apply.operands());
    };
  }

  /** A conditional whose test fails needs neither value. */
  private boolean knowsChoice(List<Term> operands) {
    try {
      return knows(chosen(operands));
    } catch (UndefinedValue _) {
      return true;
    }
  }

  private Term chosen(List<Term> operands) {
    return operands.get(valueOf(operands.getFirst()).equals(Value.of(0)) ? 2 : 1);
  }

  /** False also if it has no value yet. */
  boolean isZero(Term term) {
    return knows(term) && valueOf(term).equals(Value.of(0));
  }

  boolean knowsAll(List<? extends Term> terms) {
    return terms.stream().allMatch(this::knows);
  }

  /** Throws {@link UndefinedValue} on a fault. */
  Value valueOf(Term term) {
    return switch (term) {
      case Term.Variable variable -> Objects.requireNonNull(find(variable), variable.name());
      case Term.Constant constant -> Value.decode(constant.type(), constant.bits(), NO_SYMBOLS);
      case Term.Text text -> Value.of(text.text());
      case Term.Apply(var operator, var operands, _) when operator == ScalarOperator.IF ->
          valueOf(chosen(operands));
      case Term.Apply apply ->
          Arithmetic.apply(apply.operator(), apply.type(), values(apply.operands()));
    };
  }

  List<Value> values(List<? extends Term> terms) {
    return terms.stream().map(this::valueOf).toList();
  }

  private @Nullable Value find(Term.Variable variable) {
    return rest == null || name.equals(variable.name()) ? value : rest.find(variable);
  }
}
