package org.accrete.server.rpc;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HedgedRpcTest {
  private static final Duration FOR_EVER = Duration.ofHours(1);
  private static final NodeId SILENT = new NodeId("silent:1");
  private static final NodeId FAILING = new NodeId("failing:1");
  private static final NodeId WELL = new NodeId("well:1");
  private static final byte[] REQUEST = {7};

  private final List<NodeId> asked = new ArrayList<>();
  private final RpcChannel rpc =
      new RpcChannel(this::carry, Traffic.REQUESTS, Runnable::run, this::serve);
  private final HedgedRpc hedged = new HedgedRpc(rpc, FOR_EVER);

  @Test
  void aSilentNodeIsGoneRoundAndThenAskedLastUntilItsCallEnds() throws IOException {
    List<NodeId> holders = List.of(SILENT, WELL);

    assertArrayEquals(REQUEST, hedged.call(holders, REQUEST, Duration.ZERO));
    assertArrayEquals(REQUEST, hedged.call(holders, REQUEST, FOR_EVER));
    rpc.unreachable(SILENT);
    hedged.call(holders, REQUEST, Duration.ZERO);

    assertEquals(List.of(SILENT, WELL, WELL, SILENT, WELL), asked);
  }

  @Test
  void aFailureIsNotWaitedOut() throws IOException {
    assertArrayEquals(REQUEST, hedged.call(List.of(FAILING, WELL), REQUEST, FOR_EVER));
    assertThrows(IOException.class, () -> hedged.call(List.of(FAILING), REQUEST, FOR_EVER));
    assertThrows(IOException.class, () -> hedged.call(List.of(), REQUEST, FOR_EVER));
  }

  /** The one channel plays both ends. */
  private void carry(NodeId to, Traffic traffic, byte[] frame) {
    if (!to.equals(SILENT)) {
      rpc.receive(to, frame);
    } else {
      asked.add(to);
    }
  }

  private byte[] serve(NodeId node, byte[] request) throws IOException {
    asked.add(node);
    if (node.equals(FAILING)) {
      throw new IOException("it lacks the part");
    }
    return request;
  }
}
