package org.accrete.control.membership;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.base.world.NodeId;
import org.accrete.control.reign.Census;
import org.accrete.control.reign.Journal;
import org.accrete.control.state.Member;
import org.accrete.control.state.Roster;

/**
 * The nodes that are spared from holding partitions because their disks are full. They stay
 * members, and supply their old copies until others have them. A new leader learns of them afresh.
 */
final class FullDisks {
  /** If more are full then so is the cluster, and moving their data would only fill the rest. */
  private static final int MOST_SPARED_DIVISOR = 4;

  private final Journal journal;
  private final Census census;
  private final Set<NodeId> spared = new TreeSet<>();

  FullDisks(Journal journal, Census census) {
    this.journal = journal;
    this.census = census;
  }

  /** The live members that may hold partitions: all of them, if the others are too few. */
  List<Member> seatable() {
    Roster roster = journal.state().roster();
    return spared.isEmpty() || !canDoWithoutSpared(roster)
        ? roster.live()
        : roster.live().stream().filter(member -> !spared.contains(member.id())).toList();
  }

  /** Takes back the nodes that have room, and says whether there were any. */
  boolean takeBack() {
    List<NodeId> roomy = spared.stream().filter(node -> !census.full().containsKey(node)).toList();
    roomy.forEach(spared::remove);
    roomy.stream()
        .filter(census::knows)
        .forEach(node -> journal.announce("node " + node + " has room on its disk again"));
    return !roomy.isEmpty();
  }

  /** Spares one more node if it is full and that can be afforded, and says why. */
  Optional<String> spareAnother() {
    Roster roster = journal.state().roster();
    for (Map.Entry<NodeId, String> full : census.full().entrySet()) {
      if (roster.isLive(full.getKey()) && spared.add(full.getKey())) {
        if (canDoWithoutSpared(roster) && isFew(roster)) {
          return Optional.of(
              "node " + full.getKey() + " gave up its partitions: " + full.getValue());
        }
        spared.remove(full.getKey());
      }
    }
    return Optional.empty();
  }

  private boolean isFew(Roster roster) {
    long hosts = roster.hosts(roster.liveIds().stream());
    return roster.hosts(spared.stream()) <= Math.max(1, hosts / MOST_SPARED_DIVISOR);
  }

  private boolean canDoWithoutSpared(Roster roster) {
    return roster.hosts(
            roster.live().stream()
                .filter(member -> !member.draining() && !spared.contains(member.id()))
                .map(Member::id))
        >= roster.copies();
  }
}
