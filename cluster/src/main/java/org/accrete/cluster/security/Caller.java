package org.accrete.cluster.security;

/** Who sent a request, as its token proves. */
public record Caller(String name) {
  public static final Caller OPERATOR = new Caller("operator");

  public boolean isOperator() {
    return equals(OPERATOR);
  }

  /** Analysts may read each other's work, but change only their own. */
  public boolean mayChange(String owner) {
    return isOperator() || name.equals(owner);
  }
}
