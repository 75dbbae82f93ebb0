package org.accrete.control.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.NodeId;
import org.accrete.control.message.Message;
import org.accrete.control.port.Timings;
import org.accrete.control.reign.ManualClock;
import org.junit.jupiter.api.Test;

class CourierTest {
  private static final NodeId LEADER = new NodeId("leader");
  private static final NodeId RELAY = new NodeId("relay");

  private final ManualClock clock = new ManualClock();
  private final List<NodeId> passed = new ArrayList<>();
  private final Courier relay =
      new Courier(
          RELAY,
          Timings.DEFAULT,
          clock,
          (_, _, frame) ->
              passed.add(((Message.Passed) Codec.decode(Message.class, frame)).route().getFirst()),
          List::of,
          (_, _) -> {});

  @Test
  void aRelayPassesOnTheSameFewSuspicionsUntilTheyAreDropped() {
    accuse(0, 30);
    accuse(2, 30);
    assertEquals(children(0, 1, 2, 3, 2, 3), passed);
    passed.clear();
    clock.advance(1_000);
    accuse(20, 30);
    assertEquals(children(20, 21, 22, 23), passed);
  }

  private void accuse(int from, int to) {
    Message suspicion = new Message.Suspicion(new NodeId("lost"), Message.Symptom.SILENT, 1, 0);
    for (NodeId child : children(IntStream.range(from, to).toArray())) {
      List<NodeId> route = List.of(child, RELAY, LEADER);
      relay.receive(child, new Message.Passed(route, Codec.encode(Message.class, suspicion)));
    }
  }

  private static List<NodeId> children(int... numbers) {
    return IntStream.of(numbers).mapToObj(number -> new NodeId("child" + number)).toList();
  }
}
