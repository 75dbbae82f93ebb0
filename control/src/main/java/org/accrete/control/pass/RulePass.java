package org.accrete.control.pass;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.TaskSummary;

/** What this leader knows of one pass that evaluates rules: its tasks, and what they have left. */
final class RulePass {
  /** Tasks that have worked for so long show how long they will take. */
  private static final long TELLING_MILLIS = 8_000;

  /** A forecast must be so many times too long to count, since rules differ in their pace. */
  private static final int FORECAST_MARGIN = 2;

  /** The same for a task's only attempt, which may be on a slow machine. */
  private static final int LONE_MARGIN = 3;

  final TaskBoard board;

  /** By partition, that of the first attempt that was heard of. */
  private final Map<Integer, TaskSummary> summaries = new HashMap<>();

  /** By later pass, the sum over the summaries. */
  private final Map<Integer, TaskSummary.Output> totals = new HashMap<>();

  RulePass(TaskBoard board) {
    this.board = board;
  }

  /** Says whether it is the first of its task. */
  boolean add(TaskSummary summary) {
    if (summaries.putIfAbsent(summary.task().partition(), summary) != null) {
      return false;
    }
    summary.outputs().forEach(each -> totals.merge(each.pass(), each, TaskSummary.Output::plus));
    return true;
  }

  Optional<TaskSummary> summary(int partition) {
    return Optional.ofNullable(summaries.get(partition));
  }

  /** Whether it is known what every task leaves, though not every run need be at hand. */
  boolean isSummarized() {
    return summaries.size() == board.partitions;
  }

  /** Whether a task that had ended is to be done again. */
  boolean isRepeating() {
    return summaries.keySet().stream().anyMatch(partition -> !board.made.get(partition));
  }

  Optional<TaskSummary.Output> totalFor(int pass) {
    return Optional.ofNullable(totals.get(pass));
  }

  Set<NodeId> holders(int partition) {
    return board.runHolders.getOrDefault(partition, Set.of());
  }

  /** How long it would take to do one of the longer tasks again, as far as that is known. */
  long taskMillis(BiPredicate<NodeId, TaskBoard.Attempt> isHeard) {
    long longest = board.finishedWorkMillis();
    List<Double> forecasts = new ArrayList<>();
    for (int partition = 0; partition < board.partitions; partition++) {
      List<TaskBoard.Attempt> attempts =
          board.attemptsAt(partition).entrySet().stream()
              .filter(each -> isHeard.test(each.getKey(), each.getValue()))
              .map(Map.Entry::getValue)
              .sorted(Comparator.comparingLong(each -> -each.workMillis))
              .toList();
      if (!attempts.isEmpty()) {
        TaskBoard.Attempt first = attempts.getFirst();
        longest = Math.max(longest, first.workMillis / LONE_MARGIN);
        longest = Math.max(longest, attempts.size() > 1 ? attempts.get(1).workMillis : 0);
        forecasts.add(
            first.workMillis < TELLING_MILLIS
                ? 0
                : first.workMillis / Math.max(first.status.done(), 0.01) / FORECAST_MARGIN);
      }
    }
    Collections.sort(forecasts);
    return forecasts.isEmpty() || board.finishedWorkMillis() > 0
        ? longest
        : Math.max(longest, forecasts.get((forecasts.size() - 1) / 2).longValue());
  }
}
