package org.accrete.control.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.control.message.Message;
import org.accrete.control.state.Counters;
import org.accrete.control.state.Edits;
import org.junit.jupiter.api.Test;

class ReplicaTest {
  private final Replica replica = new Replica();

  @Test
  void anUpdateThatOvertookAnotherWaitsForIt() {
    replica.accept(update(Message.Update.ANY, 3));
    assertEquals(List.of(), replica.accept(update(5, 9)));
    assertEquals(3, replica.version());
    assertEquals(List.of(update(3, 5), update(5, 9)), replica.accept(update(3, 5)));
    assertEquals(9, replica.state().counters().nextTable());
  }

  @Test
  void aDeposedLeaderCannotTakeItBack() {
    replica.accept(update(Message.Update.ANY, 9));
    replica.accept(update(Message.Update.ANY, 4));
    assertEquals(9, replica.state().counters().nextTable());
  }

  @Test
  void aChildGetsWhatItMissedOrElseEverything() {
    replica.accept(update(Message.Update.ANY, 3));
    replica.accept(update(3, 5));
    replica.accept(update(5, 9));
    assertEquals(List.of(update(5, 9)), replica.since(5));
    assertEquals(List.of(update(Message.Update.ANY, 9)), replica.since(2));
  }

  private static Message.Update update(long from, long to) {
    return new Message.Update(from, to, new Edits(List.of(new Counters(to, 1)), List.of()));
  }
}
