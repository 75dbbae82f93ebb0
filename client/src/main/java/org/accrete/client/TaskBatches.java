package org.accrete.client;

import java.util.ArrayList;
import java.util.List;
import org.accrete.client.api.LoadApi;

/**
 * Cuts a load's tasks into requests, by guided self-scheduling. Each request costs the client and
 * the leader about as much whatever it holds, so most hold several tasks. The last are single, so
 * that all nodes end together, and so are the first, which open the {@link TaskTurns}.
 */
final class TaskBatches {
  private static final int MOST_TASKS = 8;

  /** A task may carry a long list of what its issuer left out. */
  private static final int MOST_CHARACTERS = 32 << 10;

  /** A node may be this many times as slow as the others, and still end its batch in time. */
  private static final int SLOWEST = 3;

  private TaskBatches() {}

  /** The batches keep the tasks' order. So many will be under way {@code atOnce}. */
  static List<List<LoadApi.Task>> of(List<LoadApi.Task> tasks, int atOnce) {
    List<List<LoadApi.Task>> batches = new ArrayList<>();
    for (int first = 0, end; first < tasks.size(); first = end) {
      int most = first < atOnce ? 1 : (tasks.size() - first) / (SLOWEST * atOnce);
      int characters = tasks.get(first).task().length();
      for (end = first + 1; end - first < Math.min(most, MOST_TASKS); end++) {
        characters += tasks.get(end).task().length();
        if (characters > MOST_CHARACTERS) {
          break;
        }
      }
      batches.add(tasks.subList(first, end));
    }
    return batches;
  }
}
