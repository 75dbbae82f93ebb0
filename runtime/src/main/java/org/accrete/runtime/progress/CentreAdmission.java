package org.accrete.runtime.progress;

import org.accrete.core.plan.FloodSize;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;

/**
 * Says at each wave whether a flood may begin more cells. Only time depends on this.
 *
 * <p>It may whenever the cluster is short of work, except while its {@linkplain FloodSize#scouts
 * scouts} multiply. Where there are many routes they reach most vertices by themselves, and every
 * other cell would only make contacts.
 */
final class CentreAdmission {
  /** A frontier that does not grow falls to this share of the vertices within as many hops. */
  private static final int REACHED_PER_CIRCULATING = 8;

  /** Workers begin their scouts after their first wave, so the next may be too early to judge. */
  private static final int WAVES_TO_BEGIN = 2;

  private boolean isScouting;
  private boolean admits;
  private int waves;

  static boolean hasScouts(StagePlan plan) {
    return plan.pipelines().stream()
        .anyMatch(
            each -> each.source() instanceof Source.Centres centres && centres.size().scouts() > 0);
  }

  /** A later attempt first learns how much work is left. The first one's scouts may live on. */
  void begin(boolean hasScouts, boolean isFirstAttempt) {
    isScouting = hasScouts;
    admits = isFirstAttempt && !isScouting;
  }

  boolean admits() {
    return admits;
  }

  /** For a wave that every partition has answered. */
  void observe(long shortfall, long circulatingRows, long reached) {
    isScouting =
        isScouting
            && (++waves <= WAVES_TO_BEGIN || circulatingRows > reached / REACHED_PER_CIRCULATING);
    admits = !isScouting && shortfall >= 0;
  }
}
