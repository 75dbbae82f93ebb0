package org.accrete.control.pass;

import static org.junit.jupiter.api.Assertions.assertEquals;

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

  private static List<Boolean> judgeHalfSpeedAmongTasksOf(long usualMillis) {
    TaskBoard board = new TaskBoard(1, 1, 3, 1, 0);
    long now = usualMillis / 2;
    for (int partition = 0; partition < 3; partition++) {
      var status =
          new PassStatus.Attempt(
              new PassTask(1, partition, 0),
              PassStatus.Step.PULLING,
              partition == 0 ? 0.25 : 0.5,
              Set.of());
      board.heard(new NodeId("node" + partition), List.of(status), 0);
      board.heard(new NodeId("node" + partition), List.of(status), now);
    }
    board.reviewPace();
    TaskBoard.Attempt slow = board.attemptsAt(0).values().iterator().next();
    return List.of(board.lags(slow), board.isOverdue(slow, now));
  }
}
