package org.accrete.runtime.pass;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.PassStatus;

/**
 * A node's attempts that were dealt {@linkplain org.accrete.runtime.port.DealtTask#together
 * together}. Their rows are so few that messages would cost more than they do. So they ask each
 * source in one frame, take turns at the workers, and are reported when the last has ended. For one
 * thread at a time.
 */
final class SmallAttempts {
  /** The answers that wait for an attempt's turn may take this fraction of the heap. */
  private static final int HEAP_TO_ANSWERS = 16;

  /**
   * @param group of those that have the same, at most twice as many as there are places have begun
   * @param askedBytes what it has asked for ahead of its turn
   */
  private record Entry(long group, long askedBytes) {}

  private final PassContext context;
  private final Map<TaskAttempt, Entry> entries = new LinkedHashMap<>();
  private final Map<NodeId, List<RangeMessage>> wants = new TreeMap<>();

  SmallAttempts(PassContext context) {
    this.context = context;
  }

  /** Its requests are sent, and it may begin, at the next {@link #advance}. */
  void add(TaskAttempt attempt, long group) {
    long room =
        context.limits().heapBytes() / HEAP_TO_ANSWERS
            - entries.values().stream().mapToLong(Entry::askedBytes).sum();
    long asked =
        attempt.askAhead(
            room, (to, want) -> wants.computeIfAbsent(to, _ -> new ArrayList<>()).add(want));
    entries.put(attempt, new Entry(group, asked));
  }

  boolean hasAny() {
    return !entries.isEmpty();
  }

  /** Begins those whose turn has come, and says whether the leader should hear of them now. */
  boolean advance() {
    sendWants();
    boolean failed = entries.keySet().stream().anyMatch(each -> each.failed().isPresent());
    entries.keySet().removeIf(TaskAttempt::hasEnded);
    int places = context.workers();
    int free = places;
    Map<Long, Integer> inMemory = new HashMap<>();
    for (Map.Entry<TaskAttempt, Entry> each : entries.entrySet()) {
      PassStatus.Step step = each.getKey().status().step();
      if (step != PassStatus.Step.QUEUED && step != PassStatus.Step.COPYING) {
        inMemory.merge(each.getValue().group(), 1, Integer::sum);
        free -= step == PassStatus.Step.STARVED ? 0 : 1;
      }
    }
    for (Map.Entry<TaskAttempt, Entry> each : entries.entrySet()) {
      if (free > 0
          && each.getKey().status().step() == PassStatus.Step.QUEUED
          && inMemory.merge(each.getValue().group(), 1, Integer::sum) <= 2 * places) {
        each.getKey().begin();
        free--;
      }
    }
    return failed || entries.isEmpty();
  }

  /** Nodes that begin together must not all begin with the same source. */
  private void sendWants() {
    List<NodeId> sources = new ArrayList<>(wants.keySet());
    sources.sort(Comparator.comparing(node -> node.compareTo(context.self()) < 0));
    sources.forEach(source -> context.send(source, wants.getOrDefault(source, List.of())));
    wants.clear();
  }
}
