package org.accrete.control.pass;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassTask;
import org.junit.jupiter.api.Test;

class TaskBoardTest {
  @Test
  void anAttemptAtHalfSpeedLagsAndIsRunTwiceOnlyIfTasksAreLong() {
    assertEquals(List.of(false, false), judgeHalfSpeedAmongTasksOf(6_000));
    assertEquals(List.of(true, true), judgeHalfSpeedAmongTasksOf(30_000));
  }

  @Test
  void aLongTaskThatOnlyWaitsForItsCopiesIsRunTwiceFarLater() {
    TaskBoard board = new TaskBoard(1, 1, 2, 1, 0);
    for (int partition = 0; partition < 2; partition++) {
      NodeId node = new NodeId("node" + partition);
      board.heard(node, List.of(attempt(partition, PassStatus.Step.PULLING, 0)), 0);
      board.heard(node, List.of(attempt(partition, PassStatus.Step.COPYING, 1)), 30_000);
    }
    board.finished(new NodeId("node1"), 1, 40_000);
    board.reviewPace();
    TaskBoard.Attempt copying = board.attemptsAt(0).values().iterator().next();
    assertFalse(board.awaitsLateCopy(copying));
    board.heard(new NodeId("node0"), List.of(copying.status), 130_000);
    assertTrue(board.awaitsLateCopy(copying));
    assertFalse(board.isOverdue(copying, 130_000));
    assertTrue(board.isOverdue(copying, 300_000));
  }

  private static PassStatus.Attempt attempt(int partition, PassStatus.Step step, double done) {
    return new PassStatus.Attempt(new PassTask(1, partition, 0), step, done, Set.of());
  }

  private static List<Boolean> judgeHalfSpeedAmongTasksOf(long usualMillis) {
    TaskBoard board = new TaskBoard(1, 1, 3, 1, 0);
    long now = usualMillis / 2;
    for (int partition = 0; partition < 3; partition++) {
      var status = attempt(partition, PassStatus.Step.PULLING, partition == 0 ? 0.25 : 0.5);
      board.heard(new NodeId("node" + partition), List.of(status), 0);
      board.heard(new NodeId("node" + partition), List.of(status), now);
    }
    board.reviewPace();
    TaskBoard.Attempt slow = board.attemptsAt(0).values().iterator().next();
    return List.of(board.lags(slow), board.isOverdue(slow, now));
  }
}
