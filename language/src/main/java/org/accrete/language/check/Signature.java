package org.accrete.language.check;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.accrete.base.columns.Type;
import org.accrete.language.program.Operator;

/** The types of one use of an operator. Places that must agree share an {@link Unknown}. */
record Signature(List<Unknown> operands, Unknown result) {
  static Signature of(Operator operator) {
    return switch (operator) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, POWER -> uniform(2, Unknown.NUMERIC);
      case NEGATE -> uniform(1, Unknown.SIGNED);
      case MODULO,
          BIT_AND,
          BIT_OR,
          BIT_XOR,
          SHIFT_LEFT,
          SHIFT_RIGHT,
          SHIFT_RIGHT_UNSIGNED,
          LOGICAL_AND,
          LOGICAL_OR,
          LOGICAL_XOR ->
          uniform(2, Unknown.INTEGRAL);
      case BIT_NOT, LOGICAL_NOT -> uniform(1, Unknown.INTEGRAL);
      case MIN, MAX -> uniform(2, Unknown.ANY);
      case TO_NUMBER -> conversion(Type.NUMBER);
      case TO_UNSIGNED -> conversion(Type.UNSIGNED);
      case TO_FLOAT -> conversion(Type.FLOAT);
      case TO_STRING -> conversion(Type.SYMBOL);
      case CAT -> fixed(Type.SYMBOL, Type.SYMBOL, Type.SYMBOL);
      case STRLEN -> fixed(Type.NUMBER, Type.SYMBOL);
      case SUBSTR -> fixed(Type.SYMBOL, Type.SYMBOL, Type.NUMBER, Type.NUMBER);
      case CONTAINS, MATCH -> fixed(Type.NUMBER, Type.SYMBOL, Type.SYMBOL);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          new Signature(uniform(2, Unknown.ANY).operands, new Unknown(Type.NUMBER));
    };
  }

  private static Signature uniform(int arity, Set<Type> candidates) {
    Unknown all = new Unknown(candidates);
    return new Signature(Collections.nCopies(arity, all), all);
  }

  private static Signature conversion(Type result) {
    return new Signature(List.of(new Unknown(Unknown.ANY)), new Unknown(result));
  }

  private static Signature fixed(Type result, Type... operands) {
    return new Signature(Arrays.stream(operands).map(Unknown::new).toList(), new Unknown(result));
  }
}
