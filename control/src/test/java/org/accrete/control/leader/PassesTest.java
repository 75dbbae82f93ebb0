package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.MadePart;
import org.accrete.control.state.Members;
import org.accrete.control.state.PassEntry;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.DealtTask;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassTask;
import org.junit.jupiter.api.Test;

/** How the leader counts the tasks of a pass whose partitions have two slices each. */
class PassesTest {
  private final LeaderFixture cluster = new LeaderFixture();
  private final long table = beginPass();

  @Test
  void onlyTheFirstAttemptAtASliceCounts() {
    report(0, 0);
    report(1, 1);
    report(2, 0);
    assertEquals(List.of(part(0), part(1)), made().parts());
    assertEquals(2, made().tasks());
  }

  @Test
  void aNewLeaderDealsTheMergeOfTheSlicesThatAreDone() {
    report(0, 0);
    report(0, 1);
    cluster.replaceLeader();
    cluster.pass(1_000);
    PassStatus idle = new PassStatus(List.of(), List.of(), List.of(), List.of());
    List<DealtTask> dealt =
        cluster.reportPasses(cluster.state().view().placement().getFirst().owner(), idle).start();
    assertEquals(
        List.of(new DealtTask(new PassTask(table, 0, 2), List.of(part(0), part(1)))),
        dealt.stream().filter(each -> each.task().partition() == 0).toList());
  }

  @Test
  void theMergeTakesThePlaceOfItsSlices() {
    report(0, 0);
    report(0, 1);
    report(0, 2);
    report(1, 2);
    assertEquals(List.of(part(2)), made().parts());
  }

  @Test
  void nobodyWaitsForCopiesWhileAnotherPartIsBeingMade() {
    assertEquals(List.of(table), stillMadeBeside(PassStatus.Step.WRITING));
    assertEquals(List.of(), stillMadeBeside(PassStatus.Step.STARVED));
    assertEquals(List.of(), stillMadeBeside(PassStatus.Step.COPYING));
  }

  /** What node 1 is told while node 0 has one attempt at this step, and all others are copying. */
  private List<Long> stillMadeBeside(PassStatus.Step step) {
    List<PassStatus.Attempt> attempts = new ArrayList<>();
    for (int partition = 0; partition < cluster.state().view().placement().size(); partition++) {
      attempts.add(
          new PassStatus.Attempt(
              new PassTask(table, partition, 0),
              partition == 0 ? step : PassStatus.Step.COPYING,
              0.9,
              Set.of()));
    }
    cluster.reportPasses(Members.id(0), new PassStatus(attempts, List.of(), List.of(), List.of()));
    cluster.pass(200);
    PassStatus idle = new PassStatus(List.of(), List.of(), List.of(), List.of());
    return cluster.reportPasses(Members.id(1), idle).stillMade();
  }

  private long beginPass() {
    cluster.clusters = false;
    cluster.taskValues = 500;
    cluster.replaceLeader();
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 2_000);
    var _ = cluster.deliver(new LeaderRequest.CloseLoad(ADA, load, 1), Optional.empty());
    cluster.pass(1_000);
    PassEntry pass = cluster.state().all(PassEntry.class).getFirst();
    assertEquals(2, pass.shape().slices());
    return pass.table();
  }

  private void report(int node, int slice) {
    var made =
        new PassStatus.Made(new PassTask(table, 0, slice), List.of(part(slice)), Statistics.EMPTY);
    cluster.reportPasses(
        Members.id(node), new PassStatus(List.of(), List.of(made), List.of(), List.of()));
  }

  private Part part(int slice) {
    return new Part(table, 0, slice, 1, 100, slice);
  }

  private MadePart made() {
    return cluster.state().find(MadePart.class, MadePart.keyOf(table, 0)).orElseThrow();
  }
}
