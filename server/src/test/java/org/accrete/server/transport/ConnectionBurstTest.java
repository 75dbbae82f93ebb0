package org.accrete.server.transport;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.server.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ConnectionBurstTest {
  /** A hundred for each of the event loops, of which there are at most four. */
  private static final int BURST = 400;

  @Test
  void aClientDoesNotWaitBehindABurstThatTheNodeHasNotYetTaken() throws Exception {
    assertTakenSoon(BURST);
  }

  /** Two are watched, since one could be the newest just as the node first looks. */
  @Test
  void norDoThoseThatConnectInTheMiddleOfTheBurst() {
    ExpectedFailure.of(
        "bugs/burst-of-connections.md",
        "it waited behind",
        () -> assertTakenSoon(BURST / 3, 2 * BURST / 3));
  }

  private static void assertTakenSoon(Integer... watched) throws Exception {
    int takenBefore = takenBefore(List.of(watched));
    assertTrue(takenBefore < 20, "it waited behind " + takenBefore + " connections");
  }

  /** The event loops are held, as if they had no processor, until every client has connected. */
  private static int takenBefore(List<Integer> watched) throws Exception {
    NodeId id = new NodeId("127.0.0.1:" + TestPorts.next());
    InetSocketAddress address = Sockets.resolve(id.address());
    CompletableFuture<Boolean> processor = new CompletableFuture<>();
    BlockingQueue<Integer> takenPorts = new LinkedBlockingQueue<>();
    List<Socket> clients = new ArrayList<>();
    try (RecordingEndpoint links =
            new RecordingEndpoint(TestPorts.next(), "shared", Optional.empty());
        TcpTransport transport =
            new TcpTransport(
                id,
                "shared",
                "usual",
                new Sockets(NodeId::address, Optional.empty(), 1),
                Duration.ofMinutes(1))) {
      transport.listen(
          address,
          (_, _, _) -> {},
          links,
          new HeapBudget(1 << 20),
          pipeline -> {
            processor.join();
            takenPorts.add(((InetSocketAddress) pipeline.channel().remoteAddress()).getPort());
          });
      try {
        while (clients.size() <= BURST) {
          clients.add(new Socket(address.getAddress(), address.getPort()));
          clients.getLast().getOutputStream().write('G');
        }
      } finally {
        processor.complete(true);
      }
      List<Integer> ports = watched.stream().map(at -> clients.get(at).getLocalPort()).toList();
      List<Integer> taken = new ArrayList<>();
      while (!taken.containsAll(ports)) {
        taken.add(takenPorts.take());
      }
      return taken.size() - ports.size();
    } finally {
      for (Socket client : clients) {
        client.close();
      }
    }
  }
}
