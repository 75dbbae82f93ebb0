package org.accrete.core.plan;

/**
 * What expressions and tests are made of; docs/reference/language.md gives each one's exact
 * meaning. Unless noted, an operator has two operands, and they and its result are all of one type.
 */
public enum ScalarOperator {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  /** Integers only, as are the bitwise, shift and logical operators. */
  MODULO,
  POWER,
  /** One number or float. */
  NEGATE,
  BIT_AND,
  BIT_OR,
  BIT_XOR,
  /** One operand. */
  BIT_NOT,
  SHIFT_LEFT,
  SHIFT_RIGHT,
  SHIFT_RIGHT_UNSIGNED,
  LOGICAL_AND,
  LOGICAL_OR,
  LOGICAL_XOR,
  /** One operand. */
  LOGICAL_NOT,
  MIN,
  MAX,
  /** One operand of any numeric type. */
  ABS,
  /** One float, as for the functions down to {@link #ROUND}. */
  SQRT,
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
  ROUND,
  /** Two floats, as for {@link #HYPOT}. */
  ATAN2,
  HYPOT,
  /**
   * The start, the end and perhaps the step of a range of floats. Yields the end, unless the floats
   * in the range lie so far apart that adding the step could leave one unchanged.
   */
  RANGE_END,
  /** A test and two values of one type. The value that is not chosen cannot fail. */
  IF,
  /**
   * Any value to a number, such that a greater value never has a lesser number. Only symbols can
   * tie, if their first eight bytes do.
   */
  SORT_PREFIX,
  /** One operand of any type, as for the other conversions. */
  TO_NUMBER,
  TO_UNSIGNED,
  TO_FLOAT,
  TO_STRING,
  CAT,
  /** A symbol to a number. */
  STRLEN,
  /** A symbol, a number (the start) and a number (the length) to a symbol. */
  SUBSTR,
  /** A part and a whole. This and the rest are tests, which yield the number 1 or 0. */
  CONTAINS,
  /** A pattern and a text. */
  MATCH,
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL
}
