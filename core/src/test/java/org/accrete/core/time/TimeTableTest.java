package org.accrete.core.time;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.accrete.core.env.NodeId;
import org.accrete.core.time.FakeMachine.Load;
import org.accrete.core.wire.Codec;
import org.junit.jupiter.api.Test;

class TimeTableTest {
  private static final WorkPhases ONE_PHASE =
      WorkPhases.of(10_000, List.of(new Phase("exchange", 0, 10_000)));

  @Test
  void inAnExchangeTheMachineThatNeverWaitedIsNamed() {
    TimeTable.Row row =
        table(
                ONE_PHASE,
                number ->
                    new FakeMachine()
                        .run(
                            10_000,
                            switch (number) {
                              case 3 -> new Load(2, 0.6, 0, 0, 0);
                              case 7 -> Load.computing(1.6);
                              default -> Load.computing(0.6);
                            },
                            1L))
            .rows()
            .getFirst();
    assertEquals(
        List.of("node3 SLOWER_MACHINE", "node7 MORE_WORK"),
        row.stragglers().stream().map(each -> each.node() + " " + each.reason()).toList());
    assertEquals(0.7, row.stragglers().getFirst().share(), 0.01);
    assertEquals(List.of(10_000L, 10_000L), List.of(row.halfMillis(), row.lastMillis()));
  }

  @Test
  void sharesEndWhereTheTailBegins() {
    TimeTable.Row row =
        table(
                ONE_PHASE,
                number -> {
                  long busyMillis = number == 0 ? 10_000 : number < 9 ? 3_000 : 2_000;
                  return new FakeMachine()
                      .run(busyMillis, Load.computing(2), 1L)
                      .run(10_000 - busyMillis, Load.computing(0.03), 1L);
                })
            .rows()
            .getFirst();
    assertEquals(2_000, (double) row.halfMillis(), 200);
    assertEquals(3_000, (double) row.mostMillis(), 200);
    assertEquals(10_000, row.lastMillis());
    assertEquals(0.82, row.shares().share(Activity.COMPUTING), 0.03);
    assertEquals(List.of(node(0)), row.stragglers().stream().map(Straggler::node).toList());
  }

  @Test
  void aSlowMachineWhoseWorkWasTakenAwayIsNamedOnce() {
    TimeTable table =
        table(
            ONE_PHASE,
            n ->
                new FakeMachine()
                    .run(10_000, n == 4 ? new Load(0, 0, 0, 0, 0.7) : Load.computing(1.8), 1L));
    assertEquals(List.of(), table.rows().getFirst().stragglers());
    assertEquals(
        List.of("node4 SPARED"),
        table.whole().stragglers().stream()
            .map(each -> each.node() + " " + each.reason())
            .toList());
  }

  @Test
  void aLittleWorkInAnIdlePhaseHoldsNobodyUp() {
    TimeTable table =
        table(
            ONE_PHASE,
            n ->
                new FakeMachine()
                    .run(2_000, Load.computing(n == 0 ? 0.2 : 0), 1L)
                    .run(8_000, Load.IDLE, 1L));
    assertEquals(List.of(), table.whole().stragglers());
  }

  @Test
  void evenMachinesHoldNobodyUp() {
    TimeTable table =
        table(ONE_PHASE, n -> new FakeMachine().run(10_000, Load.computing(1 + n / 100.0), 1L));
    assertEquals(List.of(), table.whole().stragglers());
  }

  @Test
  void aPhaseNamesWhatIdleMachinesWaitFor() {
    WorkPhases work =
        WorkPhases.of(
            4_000,
            List.of(
                new Phase("sorting", 0, 2_000),
                new Phase("copying", 2_000, 4_000, Activity.WAITING_FOR_COPY)));
    TimeTable table = table(work, _ -> new FakeMachine().run(4_000, Load.computing(1), 1L));
    assertEquals(0.5, table.rows().get(0).shares().share(Activity.WAITING_FOR_WORK), 0.01);
    assertEquals(0.5, table.rows().get(1).shares().share(Activity.WAITING_FOR_COPY), 0.01);
    assertEquals(0.25, table.whole().shares().share(Activity.WAITING_FOR_COPY), 0.01);
  }

  @Test
  void machinesWithoutARecordAreLeftOutAndListed() {
    WorkPhases work = ONE_PHASE.after(5_000);
    TimeTable table =
        TimeTable.of(
            work,
            List.of(node(0), node(1), node(2)),
            Map.of(
                node(0), new FakeMachine().run(15_000, Load.computing(1), 1L).during(work),
                node(1), new FakeMachine().run(3_000, Load.IDLE).during(work)));
    assertEquals(List.of(node(1), node(2)), table.unrecorded());
    assertEquals(0.5, table.whole().shares().share(Activity.COMPUTING), 0.01);
  }

  @Test
  void anIdleDayPushesNothingOutOfTheHistoryButWorkDoes() {
    long day = 86_400_000;
    FakeMachine machine = new FakeMachine(100).run(2_000, Load.computing(2), 1L);
    machine.run(day, Load.IDLE);
    assertEquals(1, machine.shares(day + 2_000, 2_000).share(Activity.COMPUTING), 0.01);
    machine.run(200_000, Load.computing(1), 2L);
    assertEquals(0, machine.shares(day + 202_000, 2_000).millis());
  }

  @Test
  void countsAreThoseOfThePhase() {
    FakeMachine machine = new FakeMachine().run(1_000, Load.IDLE, 1L);
    machine.sentBytes += 700;
    machine.run(1_000, Load.IDLE, 1L).run(1_000, Load.IDLE, 1L, 2L);
    machine.sentBytes += 40;
    machine.run(1_000, Load.IDLE, 1L);
    List<NodeTime> times =
        machine.during(
            WorkPhases.of(4_000, List.of(new Phase("", 0, 1_500), new Phase("", 1_500, 4_000))));
    assertEquals(
        List.of(700L, 40L), times.stream().map(time -> time.count(Tally.SENT_BYTES)).toList());
    assertEquals(1_000, times.getLast().count(Tally.SHARED_MILLIS));
  }

  @Test
  void anAnswerIsSmallHoweverManyStagesThereWere() {
    List<Phase> phases = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      phases.add(new Phase("stage " + i, 100L * i, 100L * i + 100));
    }
    WorkPhases work = WorkPhases.of(100_000, phases);
    assertEquals(100_000, work.phases().stream().mapToLong(Phase::millis).sum());
    int bytes =
        new FakeMachine()
            .run(100_000, new Load(0.6, 0.5, 0.4, 0.1, 0.8), 1L).during(work).stream()
                .mapToInt(time -> Codec.encode(NodeTime.class, time).length)
                .sum();
    assertTrue(bytes < 3_000, bytes + " bytes");
  }

  private static TimeTable table(WorkPhases work, IntFunction<FakeMachine> machines) {
    Map<NodeId, List<NodeTime>> answers = new TreeMap<>();
    IntStream.range(0, 20).forEach(n -> answers.put(node(n), machines.apply(n).during(work)));
    return TimeTable.of(work, List.copyOf(answers.keySet()), answers);
  }

  private static NodeId node(int number) {
    return new NodeId("node" + number);
  }
}
