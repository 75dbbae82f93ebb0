package org.accrete.core.time;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;

/**
 * A machine that held the others up. In an exchange all machines finish together, so the one to
 * look for is usually not the last, but the one that never waited while the others did.
 *
 * @param share of its time that went on the reason
 * @param usualShare the same of the other machines
 */
public record Straggler(NodeId node, Reason reason, double share, double usualShare) {
  private static final int MOST_NAMED = 5;

  /** Readings are a fifth of a second apart, so shorter phases show nothing of one machine. */
  private static final long SHORTEST_PHASE_MILLIS = 500;

  /** A machine is named if it was held for this much more of the phase than the others. */
  private static final double LEAST_EXCESS = 0.15;

  /** What the machine spent more of its time on than the others did. */
  public enum Reason {
    SLOWER_MACHINE(Activity.STOLEN),
    /** A slower machine that had little to do, as when its partitions were moved to others. */
    SPARED(Activity.STOLEN),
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

    private double excess(Shares own, Shares others) {
      return shareIn(own) - shareIn(others);
    }
  }

  private record Suspect(Straggler straggler, double excess) {}

  /** A slow machine that did nothing is named only for the {@code whole} work. */
  static List<Straggler> among(
      Phase phase, boolean whole, List<NodeId> nodes, List<TimeTable.Part> parts, long halfMillis) {
    if (nodes.size() < 2 || phase.millis() < SHORTEST_PHASE_MILLIS) {
      return List.of();
    }
    Shares all = Shares.sum(parts.stream().map(TimeTable.Part::shares).toList());
    List<Suspect> suspects = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      Shares own = parts.get(i).shares();
      Shares others = all.less(own);
      long finishedMillis = parts.get(i).finishedMillis();
      double recorded = own.millis() / phase.millis();
      double held = -recorded * Reason.WAITING.excess(own, others);
      double lost = recorded * Reason.SLOWER_MACHINE.excess(own, others);
      double late = (double) (finishedMillis - halfMillis) / phase.millis();
      Reason reason = reason(own, others, held, lost, late);
      boolean named =
          reason == Reason.SPARED
              ? whole || finishedMillis > 0 || parts.get(i).count(Tally.VECTORS) > 0
              : late > -LEAST_EXCESS && Math.max(Math.max(held, lost), late) >= LEAST_EXCESS;
      // Where most machines had nothing to do, as in planning, being last means nothing.
      if (named && (halfMillis > 0 || reason != Reason.WAITING)) {
        Straggler straggler =
            new Straggler(nodes.get(i), reason, reason.shareIn(own), reason.shareIn(others));
        suspects.add(new Suspect(straggler, Math.max(held, lost) + Math.max(0, late)));
      }
    }
    return suspects.stream()
        .sorted(Comparator.comparingDouble(Suspect::excess).reversed())
        .limit(MOST_NAMED)
        .map(Suspect::straggler)
        .toList();
  }

  private static Reason reason(Shares own, Shares others, double held, double lost, double late) {
    boolean didLittle = own.share(Activity.COMPUTING) < others.share(Activity.COMPUTING) / 2;
    if (lost >= LEAST_EXCESS && (didLittle || late <= -LEAST_EXCESS)) {
      return Reason.SPARED;
    } else if (Math.max(held, lost) < LEAST_EXCESS / 3) {
      return Reason.WAITING;
    }
    return Stream.of(
            Reason.SLOWER_MACHINE, Reason.MORE_WORK, Reason.DISK, Reason.UPKEEP, Reason.INPUT)
        .max(Comparator.comparingDouble(each -> each.excess(own, others)))
        .orElseThrow();
  }
}
