package org.accrete.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.ArrayList;
import java.util.List;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.state.Members;
import org.accrete.core.env.Mailbox;
import org.accrete.core.wire.Codec;
import org.junit.jupiter.api.Test;

class ControlBacklogTest {
  private static final ControlMessage REPEATED = new ControlMessage.Probe();
  private static final ControlMessage ANSWER =
      new ControlMessage.Pong(1, 1, false, 1, 0, List.of());

  private final ManualClock clock = new ManualClock();
  private final List<ControlMessage> read = new ArrayList<>();
  private final ControlBacklog backlog =
      new ControlBacklog(new Mailbox(), clock::nanos, (_, message) -> read.add(message));

  @Test
  void whatOneStepCanReadHoldsNothingUp() {
    receive(REPEATED, ControlBacklog.TASKS_PER_STEP - 1);
    assertEquals(ControlBacklog.TASKS_PER_STEP - 1, backlog.run());
    assertFalse(backlog.isBehind());
  }

  @Test
  void aFloodLosesRepeatedMessagesAndNoAnswer() {
    receive(REPEATED, 3 * ControlBacklog.MOST_WAITING);
    receive(ANSWER, 1);
    assertEquals(ControlBacklog.MOST_WAITING + 1, catchUp());
    assertEquals(ANSWER, read.getLast());
  }

  @Test
  void aFloodThatNeverEndsStillLeavesStepsForDecisions() {
    int deciding = 0;
    for (int step = 0;
        step < 10 * (ControlBacklog.MOST_WAITING / ControlBacklog.TASKS_PER_STEP + 1);
        step++) {
      receive(REPEATED, ControlBacklog.MOST_WAITING);
      backlog.run();
      deciding += backlog.isBehind() ? 0 : 1;
    }
    assertEquals(10, deciding, 1);
  }

  @Test
  void fewerAreKeptUntilTheyAreReadPromptlyAgain() {
    receive(REPEATED, 1);
    clock.advance(2_000);
    assertEquals(1, catchUp());
    receive(REPEATED, ControlBacklog.MOST_WAITING);
    assertEquals(ControlBacklog.TASKS_PER_STEP, catchUp());
    receive(REPEATED, ControlBacklog.MOST_WAITING);
    assertEquals(ControlBacklog.MOST_WAITING, catchUp());
  }

  /** Says how many messages were read. */
  private int catchUp() {
    read.clear();
    do {
      backlog.run();
    } while (backlog.isBehind());
    return read.size();
  }

  private void receive(ControlMessage message, int times) {
    byte[] frame = Codec.encode(ControlMessage.class, message);
    for (int each = 0; each < times; each++) {
      backlog.receive(Members.id(1), frame);
    }
  }
}
