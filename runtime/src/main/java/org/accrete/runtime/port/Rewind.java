package org.accrete.runtime.port;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * In this epoch, every fact that was fired after generation {@code point} is pending again.
 *
 * <p>Only the partitions that are {@code behind} need that much. The others cover {@code ahead}, so
 * what follows from a firing up to there need not go to them. They have been in one worker's memory
 * since the stage began, so that stays true through any later rewind that does not find them behind
 * too.
 *
 * @param point the least generation that any partition covers
 * @param ahead the least that is covered by any partition that has never been restored
 * @param behind the partitions that have been restored, in this epoch or an earlier one
 */
public record Rewind(long epoch, int point, int ahead, List<Integer> behind) {
  /** The generation before any firing. */
  public static final int NOTHING = 0;

  /** The first entry in a stage's history. */
  public static Rewind start(long epoch) {
    return new Rewind(epoch, NOTHING, NOTHING, List.of());
  }

  /** The same rewind, but with every fact pending again. */
  public Rewind toTheStart() {
    return new Rewind(epoch, NOTHING, ahead, behind);
  }

  /** Goes back to the least that any partition covers. One that was ever restored is behind. */
  public Rewind next(long nextEpoch, Map<Integer, Integer> covers, Set<Integer> restored) {
    Set<Integer> everRestored = new TreeSet<>(behind);
    everRestored.addAll(restored);
    int least = Collections.min(covers.values());
    int leastOfOthers =
        covers.entrySet().stream()
            .filter(partition -> !everRestored.contains(partition.getKey()))
            .mapToInt(Map.Entry::getValue)
            .min()
            .orElse(least);
    return new Rewind(nextEpoch, least, leastOfOthers, List.copyOf(everRestored));
  }
}
