package org.accrete.client;

import java.util.ArrayList;
import java.util.List;
import org.accrete.client.api.LoadApi;

/**
 * Cuts a load's tasks into requests, by guided self-scheduling. Each request costs the client and
 * the leader about as much whatever it holds, so most hold several tasks. The first are single, and
 * open the {@link TaskTurns}. The last are small, so that all nodes end together. Among hundreds of
 * turns they are not single, since the leader could not answer them as fast as the nodes run them.
 */
final class TaskBatches {
  private static final int MOST_TASKS = 16;

  /** The smallest batches have a task for each so many turns, which bounds the rate of requests. */
  private static final int TURNS_FOR_A_TASK = 160;

  /** But a turn's share is never cut into fewer batches. */
  private static final int FEWEST_FOR_A_TURN = 8;

  /** A task may carry a long list of what its issuer left out. */
  private static final int MOST_CHARACTERS = 32 << 10;

  /** A node may be this many times as slow as the others, and still end its batch in time. */
  private static final int SLOWEST = 3;

  private TaskBatches() {}

  /** The batches keep the tasks' order. So many will be under way {@code atOnce}. */
  static List<List<LoadApi.Task>> of(List<LoadApi.Task> tasks, int atOnce) {
    List<List<LoadApi.Task>> batches = new ArrayList<>();
    int least =
        Math.min(Math.ceilDiv(atOnce, TURNS_FOR_A_TASK), tasks.size() / atOnce / FEWEST_FOR_A_TURN);
    for (int first = 0, end; first < tasks.size(); first = end) {
      int left = tasks.size() - first;
      int most =
          first < atOnce ? 1 : Math.clamp(left / (SLOWEST * atOnce), Math.min(least, left), left);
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
