package org.accrete.verification.reference;

/** An expression has no value: it overflows, divides by zero, is NaN or has a bad argument. */
final class UndefinedValue extends RuntimeException {
  private static final long serialVersionUID = 1L;

  UndefinedValue() {
    super(null, null, false, false);
  }
}
