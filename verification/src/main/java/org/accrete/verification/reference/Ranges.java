package org.accrete.verification.reference;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What {@code range} yields. */
final class Ranges {
  private Ranges() {}

  static List<Value> values(Value from, Value to, Optional<Value> given, StepBudget budget) {
    int towards = from.compareTo(to) <= 0 ? 1 : -1;
    Value step =
        given.orElse(from instanceof Value.Real ? new Value.Real(towards) : Value.of(towards));
    int direction =
        step instanceof Value.Whole(BigInteger size)
            ? size.signum()
            : (int) Math.signum(((Value.Real) step).value());
    if (direction == 0) {
      return from.equals(to) ? List.of() : List.of(from);
    }
    List<Value> values = new ArrayList<>();
    for (Value at = from; isShortOf(at, to, direction); at = plus(at, step)) {
      budget.spend(1);
      values.add(at);
    }
    return values;
  }

  /** The end of a range of floats, unless twice the step fits between two floats that it lists. */
  static Value checkedEnd(List<Value> bounds) {
    double[] reals = bounds.stream().mapToDouble(bound -> ((Value.Real) bound).value()).toArray();
    double step = reals.length > 2 ? reals[2] : Math.signum(reals[1] - reals[0]);
    if (Math.signum(step) * Math.signum(reals[1] - reals[0]) > 0) {
      double last = step > 0 ? Math.nextDown(reals[1]) : Math.nextUp(reals[1]);
      if (Math.max(Math.ulp(reals[0]), Math.ulp(last)) >= Math.abs(step + step)) {
        throw new UndefinedValue();
      }
    }
    return bounds.get(1);
  }

  private static boolean isShortOf(Value at, Value to, int direction) {
    return Integer.signum(at.compareTo(to)) == -direction;
  }

  private static Value plus(Value at, Value step) {
    return at instanceof Value.Whole(BigInteger position)
        ? new Value.Whole(position.add(((Value.Whole) step).value()))
        : new Value.Real(((Value.Real) at).value() + ((Value.Real) step).value());
  }
}
