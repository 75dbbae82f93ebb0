package org.accrete.core.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.core.env.NodeId;

/**
 * Where the time of a query or a load went, on all machines.
 *
 * @param rows one for each phase
 * @param whole all phases together
 * @param machines those that have a record of the work, in the order of their ids
 * @param unrecorded those that did not answer, or have started since
 */
public record TimeTable(
    WorkPhases work, List<Row> rows, Row whole, List<Machine> machines, List<NodeId> unrecorded) {
  /**
   * One phase. Times are since it began.
   *
   * @param halfMillis when half of the machines had finished
   * @param mostMillis when 90% had
   * @param shares of all machines, until 90% had finished
   * @param all every machine's part together
   * @param stragglers the machines that held the others up, the worst first
   */
  public record Row(
      Phase phase,
      int machines,
      long halfMillis,
      long mostMillis,
      long lastMillis,
      Shares shares,
      Part all,
      List<Straggler> stragglers) {}

  /** What was done in a phase, or in all of them. */
  public record Part(long finishedMillis, Shares shares, List<Long> counts) {
    public long count(Tally tally) {
      return counts.get(tally.ordinal());
    }

    private static Part sum(long finishedMillis, List<Part> parts) {
      return new Part(
          finishedMillis,
          Shares.sum(parts.stream().map(Part::shares).toList()),
          Tally.ALL.stream()
              .map(tally -> parts.stream().mapToLong(part -> part.count(tally)).sum())
              .toList());
    }
  }

  /** One machine's answer, and its part in each phase and in the whole. */
  public record Machine(NodeId node, List<NodeTime> times, List<Part> parts, Part whole) {}

  /** Adds up the nodes' {@code answers}, each of which has one time for each phase. */
  public static TimeTable of(
      WorkPhases work, List<NodeId> members, Map<NodeId, List<NodeTime>> answers) {
    List<Machine> machines = new ArrayList<>();
    List<NodeId> unrecorded = new ArrayList<>();
    for (NodeId node : members.stream().sorted().toList()) {
      Machine machine = machine(work, node, answers.getOrDefault(node, List.of()));
      if (machine.whole.shares.millis() > 0) {
        machines.add(machine);
      } else {
        unrecorded.add(node);
      }
    }
    List<Row> rows =
        IntStream.range(0, work.phases().size())
            .mapToObj(index -> row(work.phases().get(index), index, machines))
            .toList();
    return new TimeTable(work, rows, whole(work, rows, machines), machines, unrecorded);
  }

  private static Machine machine(WorkPhases work, NodeId node, List<NodeTime> times) {
    List<Part> parts = new ArrayList<>();
    long finishedMillis = 0;
    for (int i = 0; i < times.size(); i++) {
      Phase phase = work.phases().get(i);
      NodeTime time = times.get(i);
      parts.add(
          new Part(
              time.finishedMillis(),
              Shares.of(time, phase, phase.millis()),
              Arrays.stream(time.counts()).boxed().toList()));
      if (time.finishedMillis() > 0) {
        finishedMillis = phase.fromMillis() + time.finishedMillis();
      }
    }
    return new Machine(node, times, parts, Part.sum(finishedMillis, parts));
  }

  private static Row row(Phase phase, int index, List<Machine> all) {
    List<Machine> present =
        all.stream().filter(machine -> machine.parts.get(index).shares.millis() > 0).toList();
    List<Part> parts = present.stream().map(machine -> machine.parts.get(index)).toList();
    long mostMillis = finished(parts, 0.9);
    // In a phase in which hardly anyone works, all of it is the wait.
    long untilMillis = mostMillis == 0 ? phase.millis() : mostMillis;
    Shares shares =
        Shares.sum(
            present.stream()
                .map(machine -> Shares.of(machine.times.get(index), phase, untilMillis))
                .toList());
    return row(phase, false, present, parts, shares);
  }

  private static Row whole(WorkPhases work, List<Row> rows, List<Machine> machines) {
    long toMillis = work.phases().isEmpty() ? 0 : work.phases().getLast().toMillis();
    List<Part> parts = machines.stream().map(Machine::whole).toList();
    long mostMillis = finished(parts, 0.9);
    long untilMillis = mostMillis == 0 ? toMillis : mostMillis;
    List<Shares> shares = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      Phase phase = rows.get(i).phase;
      for (Machine machine : machines) {
        shares.add(Shares.of(machine.times.get(i), phase, untilMillis - phase.fromMillis()));
      }
    }
    return row(new Phase("all", 0, toMillis), true, machines, parts, Shares.sum(shares));
  }

  private static Row row(
      Phase phase, boolean whole, List<Machine> machines, List<Part> parts, Shares shares) {
    long halfMillis = finished(parts, 0.5);
    Part all = Part.sum(finished(parts, 1), parts);
    List<NodeId> nodes = machines.stream().map(Machine::node).toList();
    return new Row(
        phase,
        parts.size(),
        halfMillis,
        finished(parts, 0.9),
        all.finishedMillis,
        shares,
        all,
        Straggler.among(phase, whole, nodes, parts, halfMillis));
  }

  /** When this fraction of the machines had finished. */
  private static long finished(List<Part> parts, double fraction) {
    long[] sorted = parts.stream().mapToLong(Part::finishedMillis).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(fraction * sorted.length) - 1];
  }
}
