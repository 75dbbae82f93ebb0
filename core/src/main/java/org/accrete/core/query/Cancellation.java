package org.accrete.core.query;

import java.util.function.Supplier;

/**
 * Lets a long computation be stopped from outside, without a parameter in each of its methods. The
 * compiler, the planner and the writers of tables call {@link #check} in every loop that a program
 * can make long.
 */
public final class Cancellation {
  private static final ScopedValue<Runnable> CURRENT = ScopedValue.newInstance();

  private Cancellation() {}

  /** Computes on this thread. Each {@link #check} meanwhile runs {@code check}, which may throw. */
  public static <T> T run(Runnable check, Supplier<T> computation) {
    return ScopedValue.where(CURRENT, check).call(computation::get);
  }

  /** Throws if the computation is to stop. It costs about as much as reading a clock. */
  public static void check() {
    if (CURRENT.isBound()) {
      CURRENT.get().run();
    }
  }
}
