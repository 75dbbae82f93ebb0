package org.accrete.compiler.check;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** The types of one use of an operator. Places that must agree share a {@link TypeVariable}. */
record OperatorSignature(List<TypeVariable> operands, TypeVariable result) {
  static OperatorSignature of(ScalarOperator operator) {
    return switch (operator) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, POWER -> uniform(2, TypeVariable.NUMERIC);
      case ABS -> uniform(1, TypeVariable.NUMERIC);
      case SQRT,
          CBRT,
          EXP,
          LOG,
          LOG2,
          LOG10,
          SIN,
          COS,
          TAN,
          ASIN,
          ACOS,
          ATAN,
          SINH,
          COSH,
          TANH,
          ASINH,
          ACOSH,
          ATANH,
          FLOOR,
          CEIL,
          ROUND ->
          fixed(Type.FLOAT, Type.FLOAT);
      case ATAN2, HYPOT -> fixed(Type.FLOAT, Type.FLOAT, Type.FLOAT);
      case RANGE_END -> uniform(3, Set.of(Type.FLOAT));
      case IF -> {
        TypeVariable value = new TypeVariable(TypeVariable.ANY);
        yield new OperatorSignature(List.of(new TypeVariable(Type.NUMBER), value, value), value);
      }
      case NEGATE -> uniform(1, TypeVariable.SIGNED);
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
          uniform(2, TypeVariable.INTEGRAL);
      case BIT_NOT, LOGICAL_NOT -> uniform(1, TypeVariable.INTEGRAL);
      case MIN, MAX -> uniform(2, TypeVariable.ANY);
      case TO_NUMBER, SORT_PREFIX -> conversion(Type.NUMBER);
      case TO_UNSIGNED -> conversion(Type.UNSIGNED);
      case TO_FLOAT -> conversion(Type.FLOAT);
      case TO_STRING -> conversion(Type.SYMBOL);
      case CAT -> fixed(Type.SYMBOL, Type.SYMBOL, Type.SYMBOL);
      case STRLEN -> fixed(Type.NUMBER, Type.SYMBOL);
      case SUBSTR -> fixed(Type.SYMBOL, Type.SYMBOL, Type.NUMBER, Type.NUMBER);
      case CONTAINS, MATCH -> fixed(Type.NUMBER, Type.SYMBOL, Type.SYMBOL);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          new OperatorSignature(
              uniform(2, TypeVariable.ANY).operands, new TypeVariable(Type.NUMBER));
    };
  }

  /** Whether the operator is a function of floats, to which integers are converted. */
  static boolean isRealFunction(ScalarOperator operator) {
    return of(operator).operands.stream().allMatch(type -> type.resolve() == Type.FLOAT);
  }

  private static OperatorSignature uniform(int arity, Set<Type> candidates) {
    TypeVariable all = new TypeVariable(candidates);
    return new OperatorSignature(Collections.nCopies(arity, all), all);
  }

  private static OperatorSignature conversion(Type result) {
    return new OperatorSignature(
        List.of(new TypeVariable(TypeVariable.ANY)), new TypeVariable(result));
  }

  private static OperatorSignature fixed(Type result, Type... operands) {
    return new OperatorSignature(
        Arrays.stream(operands).map(TypeVariable::new).toList(), new TypeVariable(result));
  }
}
