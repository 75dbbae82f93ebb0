package org.accrete.verification.faults;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.programs.SeededRandom;

/**
 * Faults for a cluster of real machines, all decided beforehand by a seed and one instant. Each
 * machine can then follow it alone.
 */
final class Timetable {
  /** Stands for whichever node leads when the fault is due. */
  static final String LEADER = "leader";

  /** These are skipped while a copy of anything is missing, so they wait a little longer. */
  private static final Set<String> HARM_DATA =
      Set.of("empty_disk", "old_disk", "corrupt_disk", "rot");

  private static final long MILLIS_TO_MAKE_COPIES = 15_000;

  private enum Target {
    ANY,
    /** Always the same node, which keeps the disk that is taken away and gets it back later. */
    SAME,
    LEADER,
    ALL
  }

  /** {@code what} names the pair of shell functions that inject and undo it. */
  private record Entry(
      String what, Fault.Kind kind, Target target, int leastSeconds, int mostSeconds) {}

  private static final List<Entry> ENTRIES =
      List.of(
          new Entry("kill", Fault.Kind.CRASH, Target.ANY, 1, 10),
          new Entry("kill", Fault.Kind.CRASH, Target.ANY, 1, 10),
          new Entry("kill", Fault.Kind.CRASH, Target.LEADER, 1, 10),
          new Entry("kill", Fault.Kind.OUTAGE, Target.ALL, 1, 10),
          new Entry("pause", Fault.Kind.CRASH, Target.ANY, 2, 12),
          new Entry("pause", Fault.Kind.CRASH, Target.ANY, 65, 75),
          new Entry("pause", Fault.Kind.CRASH, Target.LEADER, 2, 75),
          new Entry("empty_disk", Fault.Kind.CRASH, Target.SAME, 1, 10),
          new Entry("old_disk", Fault.Kind.CRASH, Target.SAME, 1, 10),
          new Entry("corrupt_disk", Fault.Kind.CRASH, Target.ANY, 1, 10),
          new Entry("rot", Fault.Kind.CRASH, Target.ANY, 5, 20),
          new Entry("full_disk", Fault.Kind.FULL_DISK, Target.ANY, 5, 20),
          new Entry("clock_jump", Fault.Kind.CLOCK, Target.ANY, 5, 20),
          new Entry("bad_link", Fault.Kind.NUISANCE, Target.ANY, 5, 20),
          new Entry("partition", Fault.Kind.PARTITION, Target.ANY, 3, 20),
          new Entry("one_way_partition", Fault.Kind.PARTITION, Target.ANY, 3, 20),
          new Entry("partial_partition", Fault.Kind.PARTITION, Target.ANY, 3, 20));

  private Timetable() {}

  /**
   * Every kind of fault comes once before any comes again, and the next may follow at once. Half of
   * the kills are joined by a second, during the recovery. Times are Unix milliseconds.
   */
  static List<Fault> draw(
      long seed, List<String> nodes, long start, long end, Set<String> leftOut) {
    SeededRandom random = new SeededRandom(seed);
    List<Entry> entries =
        ENTRIES.stream().filter(entry -> !leftOut.contains(entry.what())).toList();
    List<Fault> faults = new ArrayList<>();
    List<Entry> due = new ArrayList<>();
    String keepsAnOldDisk = random.pick(nodes);
    for (long begun = start;
        begun < end;
        begun = faults.getLast().ended() + random.between(500, 12_000)) {
      if (due.isEmpty()) {
        due.addAll(random.shuffled(entries));
      }
      Entry entry = due.removeLast();
      begun += HARM_DATA.contains(entry.what()) ? MILLIS_TO_MAKE_COPIES : 0;
      List<String> shuffled = random.shuffled(nodes);
      String victim =
          switch (entry.target()) {
            case ANY -> shuffled.getFirst();
            case SAME -> keepsAnOldDisk;
            case LEADER -> LEADER;
            case ALL -> "all";
          };
      long ended = begun + random.between(1000 * entry.leastSeconds(), 1000 * entry.mostSeconds());
      faults.add(new Fault(begun, ended, entry.kind(), List.of(victim), entry.what()));
      if (entry.what().equals("kill") && entry.target() == Target.ANY && random.chance(0.5)) {
        long second = begun + random.between(20, 900);
        faults.add(
            new Fault(second, ended, Fault.Kind.OUTAGE, List.of(shuffled.getLast()), "kill"));
      }
    }
    return faults;
  }
}
