package org.accrete.control.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.state.Edits;
import org.accrete.control.state.IdCounters;
import org.junit.jupiter.api.Test;

class SharedStateCopyTest {
  private final SharedStateCopy sharedState = new SharedStateCopy();

  @Test
  void anUpdateThatOvertookAnotherWaitsForIt() {
    sharedState.accept(update(ControlMessage.Update.ANY, 3));
    assertEquals(List.of(), sharedState.accept(update(5, 9)));
    assertEquals(3, sharedState.version());
    assertEquals(List.of(update(3, 5), update(5, 9)), sharedState.accept(update(3, 5)));
    assertEquals(9, sharedState.state().counters().nextTable());
  }

  @Test
  void aDeposedLeaderCannotTakeItBack() {
    sharedState.accept(update(ControlMessage.Update.ANY, 9));
    sharedState.accept(update(ControlMessage.Update.ANY, 4));
    assertEquals(9, sharedState.state().counters().nextTable());
  }

  @Test
  void aChildGetsWhatItMissedOrElseEverything() {
    sharedState.accept(update(ControlMessage.Update.ANY, 3));
    sharedState.accept(update(3, 5));
    sharedState.accept(update(5, 9));
    assertEquals(List.of(update(5, 9)), sharedState.since(5));
    assertEquals(List.of(update(ControlMessage.Update.ANY, 9)), sharedState.since(2));
  }

  private static ControlMessage.Update update(long from, long to) {
    return new ControlMessage.Update(
        from, to, new Edits(List.of(new IdCounters(to, 1)), List.of()));
  }
}
