package org.accrete.runtime.recovery;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.core.table.Part;

/**
 * The runs that a partition's backups were sent, and that its stream no longer lists: old images,
 * and what compaction has merged.
 */
final class ObsoleteRuns {
  /** By then the new stream has been synced, so that a power cut cannot bring back the old one. */
  private static final long KEPT_NANOS = 30_000_000_000L;

  private final Set<Part> listed = new LinkedHashSet<>();
  private final Set<Part> listedBefore = new LinkedHashSet<>();
  private final Map<Part, Long> sinceNanos = new LinkedHashMap<>();

  void beginStream() {
    listedBefore.addAll(listed);
    listed.clear();
  }

  void list(List<Part> runs) {
    listed.addAll(runs);
    runs.forEach(listedBefore::remove);
    runs.forEach(sinceNanos::remove);
  }

  /** Every backup has a whole checkpoint of the present stream. */
  void confirm(long nowNanos) {
    listedBefore.forEach(run -> sinceNanos.put(run, nowNanos));
    listedBefore.clear();
  }

  /** Those that the backups may now delete. */
  List<Part> take(long nowNanos) {
    List<Part> due =
        sinceNanos.entrySet().stream()
            .takeWhile(run -> nowNanos - run.getValue() > KEPT_NANOS)
            .map(Map.Entry::getKey)
            .toList();
    due.forEach(sinceNanos::remove);
    return due;
  }
}
