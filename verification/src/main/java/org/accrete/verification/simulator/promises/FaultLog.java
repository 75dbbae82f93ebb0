package org.accrete.verification.simulator.promises;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.verification.simulator.promises.Observation.FaultSeverity;

/** The faults so far, with the times for which each was in force. */
final class FaultLog {
  record Fault(FaultSeverity severity, long begun, long ended) {
    /** Whether just one host stopped. */
    boolean isCrash() {
      return severity == FaultSeverity.CRASH || severity == FaultSeverity.DESTRUCTION;
    }

    boolean hitsSeveralHosts() {
      return severity == FaultSeverity.PARTITION
          || severity == FaultSeverity.OUTAGE
          || severity == FaultSeverity.DISASTER;
    }

    /** What a disaster destroys stays destroyed. */
    boolean matters(long since) {
      return severity == FaultSeverity.DISASTER || ended >= since;
    }
  }

  private final List<Fault> faults = new ArrayList<>();

  /** Notes the observation, if it is a fault. */
  void note(Observation observation, long now) {
    if (observation instanceof Observation.FaultInjected(FaultSeverity severity, long nanos)) {
      faults.add(new Fault(severity, now, now + nanos));
    }
  }

  /** Whether any of these, which are in order, began before an earlier one was long over. */
  static boolean overlap(List<Fault> faults, long slackNanos) {
    return IntStream.range(1, faults.size())
        .anyMatch(next -> faults.get(next).begun() <= faults.get(next - 1).ended() + slackNanos);
  }

  /** Whether no other fault kept a node from its work while this one was in force. */
  boolean isAlone(Fault fault) {
    return faults.stream()
            .filter(other -> other.begun() <= fault.ended())
            .filter(other ->
                other.matters(fault.begun()) || other.severity() == FaultSeverity.DESTRUCTION)
            .count()
        == 1;
  }

  int size() {
    return faults.size();
  }

  /** Those that can have harmed work that was under way at that time, or began later. */
  List<Fault> since(long time) {
    return faults.stream().filter(fault -> fault.matters(time)).toList();
  }
}
