package org.accrete.compiler.program;

import java.util.List;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** A typed expression over a rule's variables. */
public sealed interface Term {
  Type type();

  /** The names that the compiler invents, as for each {@code _}, contain a {@code #}. */
  record Variable(String name, Type type) implements Term {}

  /** A term that needs no computing. */
  sealed interface Value extends Term {
    /** The value as a column holds it. */
    long bits(SymbolDictionary symbols);
  }

  /** A constant that is not a symbol. */
  record Constant(long bits, Type type) implements Value {
    @Override
    public long bits(SymbolDictionary symbols) {
      return bits;
    }
  }

  record Text(String text) implements Value {
    @Override
    public Type type() {
      return Type.SYMBOL;
    }

    @Override
    public long bits(SymbolDictionary symbols) {
      return symbols.intern(text);
    }
  }

  /** See {@link ScalarOperator} for the operands that each takes. */
  record Apply(ScalarOperator operator, List<Term> operands, Type type) implements Term {}

  /** Every variable in the term, once each, in order of appearance. */
  default List<Variable> variables() {
    return switch (this) {
      case Variable variable -> List.of(variable);
      case Value _ -> List.of();
      case Apply apply -> variablesOf(apply.operands());
    };
  }

  static List<Variable> variablesOf(List<? extends Term> terms) {
    return terms.stream().flatMap(term -> term.variables().stream()).distinct().toList();
  }
}
