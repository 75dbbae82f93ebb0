package org.accrete.control.membership;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.accrete.control.state.EntryKey;

/**
 * Makes the idle moment that {@link Repartitioning} needs, by holding back new work while the old
 * ends. It does so only while all the old work is younger than a tenth of the time that the cluster
 * has waited. So nobody waits behind a long query, and any steady stream is interrupted in the end.
 */
final class RepartitioningPause {
  private static final int WAITED_PER_PAUSE = 10;

  /**
   * Copies that have been missing for this long are not about to be made, so a pause is in vain.
   */
  private static final long COPYING_MILLIS = 5_000;

  private Map<EntryKey, Long> firstSeenMillis = Map.of();
  private OptionalLong wantedSinceMillis = OptionalLong.empty();
  private long repairedAtMillis = -COPYING_MILLIS;
  private boolean isOn;

  boolean isOn() {
    return isOn;
  }

  void end() {
    wantedSinceMillis = OptionalLong.empty();
    isOn = false;
  }

  /** For as long as the cluster should repartition. */
  void follow(List<EntryKey> work, boolean hasEveryCopy, long nowMillis) {
    repairedAtMillis = hasEveryCopy ? nowMillis : repairedAtMillis;
    wantedSinceMillis = OptionalLong.of(wantedSinceMillis.orElse(nowMillis));
    Map<EntryKey, Long> earlier = firstSeenMillis;
    firstSeenMillis =
        work.stream()
            .collect(Collectors.toMap(key -> key, key -> earlier.getOrDefault(key, nowMillis)));
    long allowedMillis = (nowMillis - wantedSinceMillis.getAsLong()) / WAITED_PER_PAUSE;
    isOn =
        nowMillis - repairedAtMillis < COPYING_MILLIS
            && firstSeenMillis.values().stream().allMatch(seen -> nowMillis - seen < allowedMillis);
  }
}
