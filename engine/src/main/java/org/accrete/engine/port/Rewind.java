package org.accrete.engine.port;

import java.util.List;
import java.util.Map;

/**
 * In this epoch, every fact that was fired after generation {@code point} is pending again.
 *
 * <p>Usually only the partitions that were restored need that much. The others cover {@code ahead},
 * so what follows from a firing up to there need only go to the partitions that are {@code behind}.
 */
public record Rewind(long epoch, int point, int ahead, List<Integer> behind) {
  /** The generation before any firing. */
  public static final int NOTHING = 0;

  /** The first entry in a stage's history. */
  public static Rewind start(long epoch) {
    return new Rewind(epoch, NOTHING, NOTHING, List.of());
  }

  /** Goes back to the least that any partition covers. Those below the median are behind. */
  public static Rewind choose(long epoch, Map<Integer, Integer> coversByPartition) {
    List<Integer> covers = coversByPartition.values().stream().sorted().toList();
    int ahead = covers.get(covers.size() / 2);
    List<Integer> behind =
        coversByPartition.entrySet().stream()
            .filter(partition -> partition.getValue() < ahead)
            .map(Map.Entry::getKey)
            .toList();
    return new Rewind(epoch, covers.getFirst(), ahead, behind);
  }
}
