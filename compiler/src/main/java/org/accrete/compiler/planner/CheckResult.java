package org.accrete.compiler.planner;

import java.util.Optional;

/**
 * How far a check has got that may fail the query.
 *
 * @param failure why it does
 */
record CheckResult(boolean isFinished, Optional<String> failure) {
  static final CheckResult PENDING = new CheckResult(false, Optional.empty());
  static final CheckResult CLEARED = of(Optional.empty());

  static CheckResult of(Optional<String> failure) {
    return new CheckResult(true, failure);
  }
}
