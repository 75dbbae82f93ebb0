package org.accrete.core.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.accrete.core.env.NodeId;

/**
 * A machine that held the others up. In an exchange all machines finish together, so the one to
 * look for is usually not the last, but the one that never waited while the others did.
 *
 * @param share of its time that went on the reason
 * @param usualShare the same of the other machines
 */
public record Straggler(
    NodeId node, Reason reason, double share, double usualShare, long finishedMillis) {
  private static final int MOST_NAMED = 5;

  /** Readings are a tenth of a second apart, so shorter phases show nothing of one machine. */
  private static final long SHORTEST_PHASE_MILLIS = 500;

  /** A machine is named if it was held for this much more of the phase than the others. */
  private static final double LEAST_EXCESS = 0.15;

  /** What the machine spent more of its time on than the others did. */
  public enum Reason {
    SLOWER_MACHINE(Activity.STOLEN),
    MORE_WORK(Activity.COMPUTING, Activity.SENDING),
    DISK(Activity.DISK),
    UPKEEP(Activity.UPKEEP),
    /** It had to fetch input, as after taking over partitions. */
    INPUT(Activity.WAITING_FOR_INPUT),
    /** It was last only because it waited for others. */
    WAITING(
        Activity.WAITING_FOR_WORK,
        Activity.WAITING_FOR_CREDIT,
        Activity.WAITING_FOR_CHECKPOINT,
        Activity.WAITING_FOR_RECOVERY,
        Activity.WAITING_FOR_COPY);

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<Activity> activities;

    Reason(Activity... activities) {
      this.activities = List.of(activities);
    }

    private double shareIn(Shares shares) {
      return activities.stream().mapToDouble(shares::share).sum();
    }
  }

  private record Suspect(Straggler straggler, double excess) {}

  static List<Straggler> among(
      Phase phase, List<NodeId> nodes, List<TimeTable.Part> parts, Shares all, long halfMillis) {
    if (nodes.size() < 2 || phase.millis() < SHORTEST_PHASE_MILLIS) {
      return List.of();
    }
    List<Suspect> suspects = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      Shares own = parts.get(i).shares();
      Shares others = all.less(own);
      long finishedMillis = parts.get(i).finishedMillis();
      double recorded = own.millis() / phase.millis();
      double held = recorded * (Reason.WAITING.shareIn(others) - Reason.WAITING.shareIn(own));
      double late = (double) (finishedMillis - halfMillis) / phase.millis();
      // A machine that had finished held nobody up, whatever else took its processors.
      if (late > -LEAST_EXCESS && Math.max(held, late) >= LEAST_EXCESS) {
        Reason reason = reason(own, others, held);
        suspects.add(
            new Suspect(
                new Straggler(
                    nodes.get(i),
                    reason,
                    reason.shareIn(own),
                    reason.shareIn(others),
                    finishedMillis),
                held + Math.max(0, late)));
      }
    }
    return suspects.stream()
        .sorted(Comparator.comparingDouble(Suspect::excess).reversed())
        .limit(MOST_NAMED)
        .map(Suspect::straggler)
        .toList();
  }

  private static Reason reason(Shares own, Shares others, double held) {
    return held < LEAST_EXCESS / 3
        ? Reason.WAITING
        : Arrays.stream(Reason.values())
            .max(Comparator.comparingDouble(each -> each.shareIn(own) - each.shareIn(others)))
            .orElseThrow();
  }
}
