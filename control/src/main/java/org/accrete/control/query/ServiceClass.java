package org.accrete.control.query;

import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.port.StageProgress;

/**
 * The leader's one definition of a small query: its stage handles few rows, and it was let in only
 * a moment ago. Every other query is heavy.
 */
final class ServiceClass {
  static final long SMALL_MILLIS = 3_000;
  private static final long SMALL_ROWS = 4_000_000;

  /** About what it takes to join a row and send it on. */
  private static final long EFFORT_PER_ROW = 4;

  private ServiceClass() {}

  static boolean isHeavy(ActiveQuery run, long nowMillis) {
    return run.heavy || nowMillis - run.admittedAtMillis >= SMALL_MILLIS;
  }

  /** Whether the stage is known to be heavy before it starts, by the tables that it scans. */
  static boolean isHeavy(StagePlan stage) {
    return stage.scannedRows() >= SMALL_ROWS;
  }

  static boolean hasProvedHeavy(StageProgress progress) {
    return rows(progress) >= SMALL_ROWS;
  }

  /** Such a stage has done little, even if a busy cluster made that take long. */
  static boolean isBarelyHeavy(StageProgress progress) {
    return rows(progress) < 2 * SMALL_ROWS;
  }

  /** Rows that a stage only makes up, computes and drops weigh less, but they weigh. */
  private static long rows(StageProgress progress) {
    return Math.max(progress.usage().work(), progress.effort() / EFFORT_PER_ROW);
  }
}
