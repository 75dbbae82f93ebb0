package org.accrete.control.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.ClusterHistory;
import org.accrete.control.state.IdCounters;
import org.junit.jupiter.api.Test;

class SharedStateCopyTest {
  private static final ClusterHistory HISTORY =
      new ClusterHistory(7, "", List.of(new ClusterHistory.Term(7, 1)));

  private final SharedStateCopy sharedState = new SharedStateCopy(HistoryPosition.NONE);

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

  @Test
  void anotherClustersStateIsIgnoredHoweverFarItHasGot() {
    SharedStateCopy restarted = new SharedStateCopy(HISTORY.at(5));
    ClusterHistory newborn = new ClusterHistory(9, "", List.of(new ClusterHistory.Term(9, 1)));
    assertEquals(List.of(), restarted.accept(update(newborn, ControlMessage.Update.ANY, 50)));
    assertEquals(1, restarted.accept(update(ControlMessage.Update.ANY, 6)).size());
  }

  @Test
  void soIsThatOfCoordinatorsThatWentBackInTime() {
    sharedState.accept(update(ControlMessage.Update.ANY, 5));
    ClusterHistory fork = HISTORY.with(new ClusterHistory.Term(8, 5), "");
    assertEquals(List.of(), sharedState.accept(update(fork, 5, 6)));
    assertEquals(List.of(), sharedState.accept(update(fork, ControlMessage.Update.ANY, 50)));
    ClusterHistory sequel = HISTORY.with(new ClusterHistory.Term(8, 6), "");
    assertEquals(1, sharedState.accept(update(sequel, ControlMessage.Update.ANY, 50)).size());
  }

  private static ControlMessage.Update update(long from, long to) {
    return update(HISTORY, from, to);
  }

  private static ControlMessage.Update update(ClusterHistory history, long from, long to) {
    return new ControlMessage.Update(
        history.at(to).term(),
        from,
        to,
        new CatalogueEdits(List.of(new IdCounters(to, 1, 0), history), List.of()));
  }
}
