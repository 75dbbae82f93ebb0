package org.accrete.verification.simulator.promises;

import static org.accrete.core.query.QueryState.CANCELLED;
import static org.accrete.core.query.QueryState.COMPLETE;
import static org.accrete.core.query.QueryState.FAILED;
import static org.accrete.core.query.QueryState.RUNNING;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryResult;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.ClusterTime;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.IdCounters;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.OpenAnswerTable;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.TableParts;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;
import org.accrete.core.query.QueryState;
import org.accrete.core.query.SaveState;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageUsage;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.promises.Observation.FaultSeverity;
import org.junit.jupiter.api.Test;

/** Every checker can fail: each accepts a history up to its doctored last line. */
final class PromisesTest {
  private static final Observation SUBMITTED =
      new Observation.Submitted(
          1, Example.of(".decl d(v: number, min n: number) .output d d(0, 3). d(1, 3).", Map.of()));

  @Test
  void aCompleteAnswerMustBeExact() {
    breaksAtTheEnd(new MatchesFixpoint(), answer(true, 9, 0, 3, 3), answer(true, 9, 0, 3));
    breaksAtTheEnd(new MatchesFixpoint(), answer(false, 1, 0, 3, 4), answer(true, 9, 0, 3, 4));
    breaksAtTheEnd(new MatchesFixpoint(), reported(RUNNING, ""), reported(COMPLETE, ""));
  }

  @Test
  void aSnapshotMustLieBetweenTheLastOneAndTheFixpoint() {
    breaksAtTheEnd(new SnapshotsNeverRegress(), answer(false, 1, 0, 5), answer(false, 2, 1, 2));
    breaksAtTheEnd(new SnapshotsNeverRegress(), answer(false, 1, 0, 5), answer(false, 2, 1, 6));
    breaksAtTheEnd(new SnapshotsNeverRegress(), answer(false, 1, 0, 5, 5), answer(false, 2, 1, 4));
    breaksAtTheEnd(new SnapshotsNeverRegress(), answer(false, 2, 0, 5), answer(false, 1, 1, 5));
  }

  @Test
  void aFailureNeedsItsCause() {
    Observation full = reported(FAILED, "No space left on device");
    breaksAtTheEnd(new FailsOnlyWithCause(() -> 0), fault(FaultSeverity.CRASH, SECOND), full);
    breaksAtTheEnd(
        new FailsOnlyWithCause(() -> 0),
        fault(FaultSeverity.SHORTAGE, SECOND),
        full,
        reported(FAILED, "oops"));
    breaksAtTheEnd(
        new FailsOnlyWithCause(() -> 0), new Observation.Cancelling(2), reported(CANCELLED, ""));
    breaksAtTheEnd(new FailsOnlyWithCause(() -> 0), new Observation.Refused("a load", "oops"));
  }

  @Test
  void aLoadMustBeReadBackWhole() {
    Map<String, Set<List<Value>>> loaded = Map.of("a", Set.of(List.of(Value.of(1))));
    breaksAtTheEnd(
        new AcknowledgedLoadsSurvive(),
        new Observation.ReadBack(loaded, loaded),
        new Observation.ReadBack(loaded, Map.of("a", Set.of())));
  }

  @Test
  void anInternalExceptionIsNeverExcused() {
    breaksAtTheEnd(
        new FailsOnlyWithCause(() -> 0),
        fault(FaultSeverity.DISASTER, SECOND),
        reported(FAILED, "its input is lost"),
        reported(FAILED, "java.lang.ArrayIndexOutOfBoundsException: 7"));
  }

  @Test
  void aCrashThatIsSaidToBeDearIsDear() {
    long[] now = {0};
    Promise promise = new CrashesCostUnderAMinute(() -> now[0], _ -> 100 * SECOND);
    promise.check(SUBMITTED);
    promise.check(fault(FaultSeverity.CRASH, SECOND));
    promise.check(fault(FaultSeverity.CRASH, SECOND));
    now[0] = 70 * SECOND;
    promise.check(reported(RUNNING, "", new QueryReport.Recovery("a crash", 1, 60)));
    Observation dear = reported(RUNNING, "", new QueryReport.Recovery("a crash", 1, 61));
    assertThrows(Promise.Broken.class, () -> promise.check(dear));
  }

  @Test
  void aCrashIsTimedAgainstAFaultFreeRunWhateverTheClusterSays() {
    Observation crash = fault(FaultSeverity.CRASH, SECOND);
    assertEquals(List.of(), excusesForALateEnd(60, crash));
    assertThrows(Promise.Broken.class, () -> excusesForALateEnd(61, crash));
  }

  @Test
  void aSecondFaultExcusesOnlyWhatItExplains() {
    Observation crash = fault(FaultSeverity.CRASH, SECOND);
    Observation blip = fault(FaultSeverity.DISTURBANCE, MILLISECOND);
    Observation pause = fault(FaultSeverity.DISTURBANCE, 10 * SECOND);
    assertThrows(Promise.Broken.class, () -> excusesForALateEnd(61, crash, blip));
    assertEquals(1, excusesForALateEnd(60 + 1 + 2, crash, crash).size());
    assertThrows(Promise.Broken.class, () -> excusesForALateEnd(64, crash, crash));
    Observation lasting = fault(FaultSeverity.CRASH, 10 * SECOND);
    assertEquals(1, excusesForALateEnd(120, lasting, lasting, lasting).size());
    assertThrows(Promise.Broken.class, () -> excusesForALateEnd(121, lasting, lasting, lasting));
    assertEquals(1, excusesForALateEnd(60 + 10 + 2, crash, pause).size());
    assertThrows(Promise.Broken.class, () -> excusesForALateEnd(73, crash, pause));
    Observation fullDisk = fault(FaultSeverity.SHORTAGE, 10 * SECOND);
    assertEquals(1, excusesForALateEnd(60 + 10 + 2, crash, fullDisk).size());
    assertThrows(Promise.Broken.class, () -> excusesForALateEnd(73, crash, fullDisk));
  }

  @Test
  void aDearerReportDoesNotExcuseMore() {
    Observation crash = fault(FaultSeverity.CRASH, SECOND);
    assertEquals(1, excusesForALateEnd(60 + 1 + 15, 59, crash, crash).size());
    assertThrows(Promise.Broken.class, () -> excusesForALateEnd(77, 59, crash, crash));
    Observation pause = fault(FaultSeverity.DISTURBANCE, SECOND);
    assertEquals(1, excusesForALateEnd(60 + 1 + 30, 59, crash, pause).size());
    assertThrows(Promise.Broken.class, () -> excusesForALateEnd(92, 59, crash, pause));
  }

  @Test
  void aShortageExcusesNoFailureLongAfterIt() {
    long[] now = {0};
    Promise promise = new FailsOnlyWithCause(() -> now[0]);
    Observation refused = new Observation.Refused("a load", "No space left on device");
    promise.check(fault(FaultSeverity.SHORTAGE, SECOND));
    now[0] = 16 * SECOND;
    promise.check(refused);
    now[0] = 17 * SECOND;
    assertThrows(Promise.Broken.class, () -> promise.check(refused));
  }

  @Test
  void aStageThatIsSealedAgainIsARestartUnlessItAlwaysIs() {
    Observation crash = fault(FaultSeverity.CRASH, SECOND);
    assertEquals(Set.of(), excusesForSealing("a a b", "a a b", crash));
    assertThrows(Promise.Broken.class, () -> excusesForSealing("a a b", "a b", crash));
    assertThrows(Promise.Broken.class, () -> excusesForSealing("a a a b", "a a b", crash));
    assertEquals(1, excusesForSealing("a a b", "a b", crash, crash).size());
  }

  @Test
  void aStageOfTheTwinThatDerivesMoreExcusesNoRestart() {
    QueriesNeverRestart promise =
        new QueriesNeverRestart(
            () -> 0, _ -> new FaultFreeRun(0, sealing(List.of("a", "a, b"))), List::of);
    promise.check(SUBMITTED);
    Observation ending = new Observation.Reported(sealing(List.of("a", "a", "b")));
    assertThrows(Promise.Broken.class, () -> promise.check(ending));
  }

  @Test
  void cutsThatShareATitleAreARestartOnlyIfOneTableIsSealedAgain() {
    judgeTwoCuts(List.of(Map.of("one", 1L), Map.of("one", 1L, "other", 2L)));
    assertThrows(
        Promise.Broken.class,
        () -> judgeTwoCuts(List.of(Map.of("one", 1L), Map.of(), Map.of("one", 2L))));
    assertThrows(Promise.Broken.class, () -> judgeTwoCuts(List.of()));
  }

  @Test
  void aCutThatIsDroppedUnreadAfterARecoveryIsARestartWhateverReplacesIt() {
    Map<String, Long> first = Map.of("first joins of r~1", 1L);
    Map<String, Long> second = Map.of("first joins of r~2", 2L);
    assertThrows(Promise.Broken.class, () -> judgeTwoCuts(List.of(first, second)));
    judgeTwoCuts(
        List.of(first, second),
        new Table(1, List.of(), new Route.Anywhere(), List.of(), Statistics.EMPTY));
  }

  @Test
  void aCutThatOnlyItsIndexHasReadIsUnread() {
    List<Map<String, Long>> sealed =
        List.of(
            Map.of("first joins of r~1", 1L),
            Map.of("index", 2L),
            Map.of("first joins of r~2", 3L));
    Table cut = new Table(1, List.of(), new Route.Anywhere(), List.of(), Statistics.EMPTY);
    Table index = new Table(2, List.of(), new Route.Anywhere(), List.of(), Statistics.EMPTY);
    assertThrows(Promise.Broken.class, () -> judgeTwoCuts(sealed, cut));
    judgeTwoCuts(sealed, cut, index);
  }

  @Test
  void twoVersionsOfAHelperAreARestartUnlessTheFirstOutlivedTheRecovery() {
    String helper = "groups of r";
    Map<String, Long> first = Map.of(helper + "~1", 1L);
    Map<String, Long> second = Map.of(helper + "~2", 3L);
    Map<String, Long> reader = Map.of(helper + "~1", 1L, "reader", 2L);
    Map<String, Long> index = Map.of(helper + "~1", 1L, "index", 2L);
    Table read = new Table(1, List.of(), new Route.Anywhere(), List.of(), Statistics.EMPTY);
    judgeTwo(helper, List.of(first, second), read);
    for (List<Map<String, Long>> restart :
        List.<List<Map<String, Long>>>of(
            List.of(),
            List.of(first, Map.of(helper + "~1", 3L)),
            List.of(first, Map.of(), second),
            List.of(first, reader, Map.of("reader", 2L), second),
            List.of(first, Map.of("reader", 2L), Map.of(), second),
            List.of(first, index, Map.of(), second))) {
      assertThrows(Promise.Broken.class, () -> judgeTwo(helper, restart, read), restart::toString);
    }
    assertThrows(Promise.Broken.class, () -> judgeTwo(helper, List.of(first, second)));
  }

  private static void judgeTwoCuts(List<Map<String, Long>> sealed, Table... read) {
    judgeTwo("first joins of r", sealed, read);
  }

  /** The twin has sealed one. The log shows these tables in turn, each time in a new epoch. */
  private static void judgeTwo(String label, List<Map<String, Long>> sealed, Table... read) {
    QueryReport ending = sealing(List.of(label, label));
    List<byte[]> log = new ArrayList<>();
    for (Map<String, Long> tables : sealed) {
      long id = tables.values().stream().max(Long::compare).orElse(0L);
      String title = tables.containsKey("index") ? "index of " + label : label;
      StagePlan plan = new StagePlan(title, List.of(read), List.of(), List.of());
      List<Rewind> start = List.of(Rewind.start(log.size() + 1));
      RunningStage stage =
          new RunningStage(
              ending.id(),
              id,
              "ada",
              plan,
              0,
              0,
              start,
              Optional.empty(),
              0,
              false,
              false,
              false,
              List.of());
      SealedWork work =
          new SealedWork(
              ending.id(), tables, Set.of(), List.of(), Map.of(), Map.of(), 0, List.of());
      Epoch epoch = new Epoch(log.size() + 1, new NodeId("leader:1"), 0, true);
      CatalogueEdits edits = new CatalogueEdits(List.of(epoch, stage, work), List.of());
      log.add(new LogEntry(log.size() + 1, 1, ClusterTime.ORIGIN, edits).encode().next());
    }
    QueriesNeverRestart promise =
        new QueriesNeverRestart(
            () -> 0, _ -> new FaultFreeRun(0, sealing(List.of(label))), () -> log);
    promise.check(SUBMITTED);
    promise.check(new Observation.Reported(ending));
  }

  @Test
  void aFaultOfOneHostNeverExcusesARestart() {
    for (FaultSeverity severity :
        List.of(
            FaultSeverity.DISTURBANCE, FaultSeverity.SHORTAGE, FaultSeverity.LOST_CHECKPOINTS)) {
      Observation alone = fault(severity, SECOND);
      assertThrows(Promise.Broken.class, () -> excusesForSealing("a a b", "a b", alone));
    }
    assertEquals(
        1, excusesForSealing("a a b", "a b", fault(FaultSeverity.PARTITION, SECOND)).size());
  }

  private static Set<String> excusesForSealing(
      String titles, String faultFreeTitles, Observation... faults) {
    QueriesNeverRestart promise =
        new QueriesNeverRestart(
            () -> 0, _ -> new FaultFreeRun(0, sealing(faultFreeTitles)), List::of);
    promise.check(SUBMITTED);
    Arrays.stream(faults).forEach(promise::check);
    promise.check(new Observation.Reported(sealing(titles)));
    return promise.excuses();
  }

  private static QueryReport sealing(String titles) {
    return sealing(List.of(titles.split(" ", -1)));
  }

  /** A stage begins each second, and a recovery between the first two. */
  private static QueryReport sealing(List<String> titles) {
    List<QueryReport.Stage> stages = new ArrayList<>();
    for (String title : titles) {
      stages.add(
          new QueryReport.Stage(
              title,
              stages.size(),
              1,
              true,
              0,
              List.of(),
              List.of(),
              StageUsage.NONE,
              Optional.empty(),
              0));
    }
    return report(COMPLETE, "", List.of(new QueryReport.Recovery("a crash", 0.5, 1)), stages);
  }

  /** The query takes 100 seconds without faults, and says that it lost two. They are 2 s apart. */
  private static List<String> excusesForALateEnd(long lateSeconds, Observation... faults) {
    return excusesForALateEnd(lateSeconds, 2, faults);
  }

  private static List<String> excusesForALateEnd(
      long lateSeconds, long reportedSeconds, Observation... faults) {
    long[] now = {0};
    CrashesCostUnderAMinute promise = new CrashesCostUnderAMinute(() -> now[0], _ -> 100 * SECOND);
    promise.check(SUBMITTED);
    for (Observation fault : faults) {
      promise.check(fault);
      now[0] += 2 * SECOND;
    }
    now[0] = (100 + lateSeconds) * SECOND;
    promise.check(reported(COMPLETE, "", new QueryReport.Recovery("a crash", 2, reportedSeconds)));
    return promise.excuses();
  }

  private static Observation fault(FaultSeverity severity, long nanos) {
    return new Observation.FaultInjected(severity, nanos);
  }

  @Test
  void theLesserPromisesCanFailToo() {
    breaksAtTheEnd(
        new EndingsAreFinal(), reported(RUNNING, ""), reported(FAILED, ""), reported(COMPLETE, ""));
    QueryReport listed = reported(RUNNING, "").status();
    breaksAtTheEnd(
        new RequestsTakeEffectOnce(),
        new Observation.Listed(List.of(listed)),
        new Observation.Listed(List.of(listed, listed)));
    breaksAtTheEnd(
        new FinishesOnceFaultsStop(),
        fault(FaultSeverity.SHORTAGE, SECOND),
        new Observation.Overdue(List.of("a load")));
    breaksAtTheEnd(
        new RedundancyReturns(),
        new Observation.Settled(clusterLacking(0), 0),
        new Observation.Settled(clusterLacking(1), 0));
    Part part = new Part(1, 0, 0, 1, 1, 0);
    breaksAtTheEnd(
        new EveryCopyExists(),
        new Observation.CopiesCounted(part, 3, 3),
        new Observation.CopiesCounted(part, 2, 3));
    breaksAtTheEnd(
        new NothingLeaks(),
        new Observation.Emptied(0, List.of()),
        new Observation.Emptied(8, List.of()));
  }

  @Test
  void aPartMayBeListedOnlyWhileItsTableIsOpen() {
    OpenAnswerTable open = new OpenAnswerTable(1);
    CatalogueEdits opening = new CatalogueEdits(List.of(new IdCounters(2, 1, 0), open), List.of());
    CatalogueEdits closing = new CatalogueEdits(List.of(), List.of(open.key()));
    CatalogueEdits listing =
        new CatalogueEdits(
            List.of(new TableParts(1, List.of(new Part(1, 0, 0, 1, 1, 0)))), List.of());
    checkLog(opening, listing, closing);
    assertThrows(Promise.Broken.class, () -> checkLog(opening, closing, listing));
  }

  private static void checkLog(CatalogueEdits... changes) {
    List<byte[]> log = new ArrayList<>();
    for (CatalogueEdits edits : changes) {
      log.add(new LogEntry(log.size() + 1, 1, ClusterTime.ORIGIN, edits).encode().next());
    }
    new DeadPartsStayDead(() -> log).check(new Observation.Emptied(0, List.of()));
  }

  private static void breaksAtTheEnd(Promise promise, Observation... history) {
    promise.check(SUBMITTED);
    Arrays.stream(history, 0, history.length - 1).forEach(promise::check);
    assertThrows(Promise.Broken.class, () -> promise.check(history[history.length - 1]));
  }

  /** Vertex i has the i-th distance. */
  private static Observation answer(boolean complete, long sequence, long time, long... distances) {
    List<List<Value>> rows = new ArrayList<>();
    Arrays.stream(distances)
        .forEach(each -> rows.add(List.of(Value.of(rows.size()), Value.of(each))));
    return new Observation.Fetched(
        new QueryResult(1, complete, sequence, "", List.of()), Map.of("d", rows), time, time);
  }

  private static Observation.Reported reported(
      QueryState state, String reason, QueryReport.Recovery... recoveries) {
    return new Observation.Reported(report(state, reason, List.of(recoveries), List.of()));
  }

  private static QueryReport report(
      QueryState state,
      String reason,
      List<QueryReport.Recovery> recoveries,
      List<QueryReport.Stage> stages) {
    return new QueryReport(
        1,
        "",
        "",
        Optional.empty(),
        0,
        state,
        reason,
        SaveState.NOT_ASKED,
        0,
        0,
        0,
        ResourceUsage.NONE,
        recoveries,
        List.of(),
        stages,
        Optional.empty(),
        List.of());
  }

  private static ClusterReport clusterLacking(int copies) {
    return new ClusterReport(
        1,
        4,
        copies,
        0,
        true,
        new ClusterReport.Copies(3, 3, 0, List.of(), List.of()),
        List.of(),
        new ClusterReport.Coordination("", 3, 3, List.of()));
  }
}
