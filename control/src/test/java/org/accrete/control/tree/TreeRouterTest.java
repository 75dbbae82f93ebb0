package org.accrete.control.tree;

import static org.accrete.core.env.Network.Traffic.CONTROL;
import static org.accrete.core.env.Network.Traffic.LARGE_REPLIES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.junit.jupiter.api.Test;

class TreeRouterTest {
  private static final NodeId LEADER = new NodeId("leader");
  private static final NodeId RELAY = new NodeId("relay");

  private final ManualClock clock = new ManualClock();
  private final List<NodeId> passed = new ArrayList<>();
  private final TreeRouter relay =
      new TreeRouter(
          RELAY,
          HeartbeatSettings.DEFAULT,
          clock,
          (_, _, frame) ->
              passed.add(
                  ((ControlMessage.Forwarded) Codec.decode(ControlMessage.class, frame))
                      .route()
                      .getFirst()),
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

  @Test
  void onlyALargeReplyMayBeShedAtEitherHop() {
    List<Network.Traffic> sent = new ArrayList<>();
    TreeRouter router =
        new TreeRouter(
            RELAY,
            HeartbeatSettings.DEFAULT,
            clock,
            (_, traffic, _) -> sent.add(traffic),
            List::of,
            (_, _) -> {});
    NodeId child = new NodeId("child");
    for (int length : List.of(100, 100_000)) {
      byte[] frame =
          Codec.encode(
              ControlMessage.class,
              new ControlMessage.CallReply(1, new LeaderReply.Text("x".repeat(length))));
      router.reply(child, frame);
      router.receive(LEADER, new ControlMessage.Forwarded(List.of(LEADER, RELAY, child), frame));
    }
    assertEquals(List.of(CONTROL, CONTROL, LARGE_REPLIES, LARGE_REPLIES), sent);
  }

  private void accuse(int from, int to) {
    ControlMessage suspicion =
        new ControlMessage.Suspicion(new NodeId("lost"), ControlMessage.Symptom.SILENT, 1, 0);
    for (NodeId child : children(IntStream.range(from, to).toArray())) {
      List<NodeId> route = List.of(child, RELAY, LEADER);
      relay.receive(
          child,
          new ControlMessage.Forwarded(route, Codec.encode(ControlMessage.class, suspicion)));
    }
  }

  private static List<NodeId> children(int... numbers) {
    return IntStream.of(numbers).mapToObj(number -> new NodeId("child" + number)).toList();
  }
}
