package org.accrete.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.server.TestPorts;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.NodeTls;
import org.accrete.server.security.Tls;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class TcpTransportTest {
  /** A read from a socket cannot be interrupted by the test's own limit. */
  private static final int PATIENCE_MILLIS = 25_000;

  private static final String SECRET = "shared";

  private final List<RecordingEndpoint> endpoints = new ArrayList<>();
  private final Random random = new Random(1);

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(RecordingEndpoint::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesOfEverySizeArriveWhole(boolean secure, @TempDir Path folder) throws Exception {
    Optional<NodeTls> tls =
        secure ? Optional.of(Tls.forNode(Credentials.createWithTls(folder))) : Optional.empty();
    RecordingEndpoint sender = open(TestPorts.next(), SECRET, tls);
    RecordingEndpoint receiver = open(TestPorts.next(), SECRET, tls);
    for (Traffic traffic : List.of(Traffic.WAVES, Traffic.FACTS)) {
      List<byte[]> frames =
          IntStream.range(0, 300).mapToObj(index -> noise(1 << (index % 22))).toList();
      frames.forEach(frame -> sender.transport.send(receiver.id, traffic, frame));
      for (byte[] frame : frames) {
        RecordingEndpoint.Received received = receiver.received.take();
        assertEquals(sender.id, received.from());
        assertEquals(traffic, received.traffic());
        assertArrayEquals(frame, received.frame());
      }
      assertTrue(
          sender.transport.bytesSent() > frames.stream().mapToLong(frame -> frame.length).sum());
    }
    assertTrue(sender.broken.isEmpty());
  }

  @Test
  void aLinkIsPreparedWithoutAFrameAndItsFailureBreaksNothing() throws Exception {
    RecordingEndpoint sender = open();
    RecordingEndpoint receiver = open();
    NodeId absent = new NodeId("127.0.0.1:" + TestPorts.next());

    assertFalse(sender.transport.prepareLink(absent));
    assertEquals(absent, sender.refused.take());
    assertFalse(sender.transport.prepareLink(receiver.id));
    while (!sender.transport.prepareLink(receiver.id)) {
      Thread.sleep(5);
    }

    assertTrue(sender.broken.isEmpty());
    assertTrue(receiver.received.isEmpty());
    assertReaches(sender, receiver);
  }

  @Test
  void factsNeverHoldUpTheThreadThatTakesConnections() throws Exception {
    RecordingEndpoint receiver = open();
    open().transport.send(receiver.id, Traffic.FACTS, new byte[1]);
    receiver.received.take();
    String thread = receiver.receivingThreads.iterator().next();
    assertTrue(thread.startsWith("network"), thread);
  }

  @Test
  void aDeathIsReportedUnaskedAndAReturnIsReached() throws Exception {
    RecordingEndpoint sender = open();
    RecordingEndpoint receiver = open();
    assertReaches(sender, receiver);
    receiver.close();
    assertEquals(receiver.id, sender.broken.take());
    assertEquals(receiver.id, sender.refused.take());
    assertReaches(sender, open(receiver.port, SECRET, Optional.empty()));
  }

  @Test
  void anIdleLinkToAStrangerIsClosedUnreportedAndDialledAgain() throws Exception {
    RecordingEndpoint sender = open();
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NodeId stranger = new NodeId("127.0.0.1:" + peer.getLocalPort());
      sender.strangers.add(stranger);
      for (byte letter = 1; letter <= 2; letter++) {
        sender.transport.send(stranger, Traffic.PARTS, new byte[] {letter});
        try (Socket link = peer.accept()) {
          challenge(link, stranger);
          byte[] untilClosed = link.getInputStream().readAllBytes();
          assertEquals(letter, untilClosed[untilClosed.length - 1]);
        }
      }
    }
    assertTrue(sender.broken.isEmpty());
  }

  @Test
  void hangingUpIsReportedAndTheNextFrameDialsAfresh() throws Exception {
    RecordingEndpoint sender = open();
    RecordingEndpoint receiver = open();
    assertReaches(sender, receiver);
    sender.transport.disconnect(receiver.id);
    assertEquals(receiver.id, sender.broken.take());
    assertReaches(sender, receiver);
  }

  @Test
  void onlyTheLaneOfFactsLosesFacts() throws Exception {
    RecordingEndpoint sender = open();
    NodeId absent = new NodeId("127.0.0.1:" + TestPorts.next());
    for (Traffic traffic : List.of(Traffic.WAVES, Traffic.PARTS, Traffic.SMALL_QUERIES)) {
      sender.transport.send(absent, traffic, new byte[1]);
      assertEquals(absent, sender.broken.take());
    }
    assertTrue(sender.lostFacts.isEmpty());
    sender.transport.send(absent, Traffic.RELAYED, new byte[1]);
    assertEquals(absent, sender.lostFacts.take());
  }

  @Test
  void factsOutlastAFailedDialButNotDialsThatKeepFailing() throws Exception {
    RecordingEndpoint sender = open();
    RecordingEndpoint receiver = open();
    sender.failingDials = 1;
    sender.transport.send(receiver.id, Traffic.FACTS, new byte[] {7});
    assertArrayEquals(new byte[] {7}, receiver.received.take().frame());
    assertTrue(sender.broken.isEmpty());

    sender.transport.send(new NodeId("nowhere"), Traffic.FACTS, new byte[1]);
    assertEquals(new NodeId("nowhere"), sender.lostFacts.take());
  }

  @Test
  void aStrangerThatIsSentDataIsProbedWithoutDiallingAgain() throws Exception {
    RecordingEndpoint receiver = open();
    try (RecordingEndpoint sender =
        new RecordingEndpoint(
            TestPorts.next(), SECRET, "usual", Optional.empty(), Duration.ofMinutes(2))) {
      sender.strangers.add(receiver.id);
      sender.transport.send(receiver.id, Traffic.FACTS, new byte[1]);
      receiver.received.take();
      assertReaches(sender, receiver);
      Thread.sleep(3_500); // Longer than an urgent link may otherwise stay idle.
      assertReaches(sender, receiver);
      assertEquals(2, sender.dials.get());
    }
  }

  @Test
  void anotherClustersNodeIsNotHeard() throws Exception {
    RecordingEndpoint stranger = open(TestPorts.next(), "other", Optional.empty());
    RecordingEndpoint receiver = open();
    stranger.transport.send(receiver.id, Traffic.CONTROL, new byte[1]);
    assertEquals(receiver.id, stranger.broken.take());
    assertTrue(receiver.received.isEmpty());
  }

  @Test
  void nodesOfDifferentBuildsRefuseEachOtherAndBothSayWhy() throws Exception {
    RecordingEndpoint member = open();
    try (RecordingEndpoint newer =
        new RecordingEndpoint(TestPorts.next(), SECRET, "newer", Optional.empty())) {
      newer.transport.send(member.id, Traffic.CONTROL, new byte[1]);
      assertEquals(member.id, newer.broken.take());
      assertEquals(newer.id, member.broken.take());

      assertTrue(
          member.transport.obstacle().orElseThrow().contains(newer.id + " runs build newer"));
      assertTrue(
          newer.transport.obstacle().orElseThrow().contains(member.id + " runs build usual"));
      assertTrue(member.received.isEmpty() && newer.received.isEmpty());
    }
  }

  /** Such a node reads no answers, but logs the reason when it refuses a greeting. */
  @Test
  void aNodeOfTheFirstReleaseIsNamedAndGreetedIfItHasTheSecret() throws Exception {
    RecordingEndpoint member = open();
    try (ServerSocket old = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NodeId id = new NodeId("127.0.0.1:" + old.getLocalPort());
      dialAsTheFirstRelease(member, id, "guess");
      assertEquals(Optional.empty(), member.transport.obstacle());

      dialAsTheFirstRelease(member, id, SECRET);
      assertTrue(member.transport.obstacle().orElse("").contains(id + " runs build first"));
      try (Socket greeting = old.accept()) {
        assertEquals(member.id, receive(greeting, PeerHandshake.Hello.class).sender());
      }
    }
  }

  record FirstHello(NodeId sender, String secret, String build) {}

  private static void dialAsTheFirstRelease(RecordingEndpoint member, NodeId self, String secret)
      throws IOException {
    byte[] hello = bytes(FirstHello.class, new FirstHello(self, secret, "first"));
    hello[3] = 2;
    try (Socket link = new Socket(InetAddress.getLoopbackAddress(), member.port)) {
      link.getOutputStream().write(hello);
      assertEquals(-1, link.getInputStream().read());
    }
  }

  @Test
  void aPeerThatNeverReadsCostsBoundedMemoryAndIsReported() throws Exception {
    RecordingEndpoint sender = open();
    try (ServerSocket deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NodeId peer = new NodeId("127.0.0.1:" + deaf.getLocalPort());
      for (long sent = 0;
          sent < Math.min(2L << 30, Runtime.getRuntime().maxMemory());
          sent += 1 << 20) {
        sender.transport.send(peer, Traffic.FACTS, new byte[1 << 20]);
      }
      assertEquals(peer, sender.broken.take());
      assertReaches(sender, open());
    }
  }

  @Test
  void aMeaninglessAddressIsABrokenLink() throws Exception {
    RecordingEndpoint sender = open();
    sender.transport.send(new NodeId("nowhere"), Traffic.CONTROL, new byte[1]);
    assertEquals(new NodeId("nowhere"), sender.broken.take());
  }

  @Test
  void guestsGetTheirFirstBytesToo() throws Exception {
    byte[] request = "GET / HTTP/1.1".getBytes(UTF_8);
    try (Socket client = new Socket(InetAddress.getLoopbackAddress(), open().port)) {
      client.getOutputStream().write(request);
      assertArrayEquals(request, client.getInputStream().readNBytes(request.length));
    }
  }

  @Test
  void aTakenPortIsRefused() throws Exception {
    int port = open().port;
    assertThrows(BindException.class, () -> open(port, SECRET, Optional.empty()));
  }

  @Test
  void garbageClosesItsOwnConnectionOnly() throws Exception {
    RecordingEndpoint sender = open();
    RecordingEndpoint receiver = open();
    assertReaches(sender, receiver);
    PeerHandshake fuzzer = new PeerHandshake(new NodeId("fuzzer"), SECRET, "usual");
    byte[] hello = bytes(PeerHandshake.Hello.class, fuzzer.hello());
    for (int round = 0; round < 200; round++) {
      byte[] garbage = new byte[4096];
      random.nextBytes(garbage);
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
        // Keep ever more of a true beginning, or else shake hands and claim too long a frame.
        if (round % 2 == 0) {
          System.arraycopy(hello, 0, garbage, 0, Math.min(hello.length, 1 + round / 2));
        } else {
          shakeHands(socket, fuzzer, receiver.id);
          garbage[0] |= 0x40;
        }
        socket.getOutputStream().write(garbage);
        byte[] untilClosed = socket.getInputStream().readAllBytes();
        assertTrue(untilClosed.length < 200, "more than a challenge was sent");
      } catch (SocketException reset) {
        // Closed with bytes unread.
      }
    }
    assertTrue(receiver.received.isEmpty());
    assertReaches(sender, receiver);
    assertTrue(sender.broken.isEmpty());
  }

  @Test
  void aRecordedHandshakeCannotBeReplayed() throws Exception {
    RecordingEndpoint receiver = open();
    PeerHandshake member = new PeerHandshake(new NodeId("member"), SECRET, "usual");
    byte[] recorded;
    try (Socket first = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
      recorded = shakeHands(first, member, receiver.id);
    }
    try (Socket replay = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
      replay.setSoTimeout(PATIENCE_MILLIS);
      replay.getOutputStream().write(recorded);
      assertFalse(receive(replay, PeerHandshake.Challenge.class).nonce().isEmpty());
      assertEquals(-1, replay.getInputStream().read());
    }
  }

  /** The listener on a dead node's port passes the hello to a live node, and its challenge back. */
  @Test
  void aListenerThatRelaysAnotherNodesProofIsSentNothing() throws Exception {
    RecordingEndpoint sender = open();
    try (ServerSocket impostor = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket live = new Socket(InetAddress.getLoopbackAddress(), open().port)) {
      NodeId dead = new NodeId("127.0.0.1:" + impostor.getLocalPort());
      sender.transport.send(dead, Traffic.FACTS, new byte[] {7});
      try (Socket link = impostor.accept()) {
        link.setSoTimeout(PATIENCE_MILLIS);
        live.getOutputStream()
            .write(bytes(PeerHandshake.Hello.class, receive(link, PeerHandshake.Hello.class)));
        link.getOutputStream()
            .write(
                bytes(PeerHandshake.Challenge.class, receive(live, PeerHandshake.Challenge.class)));
        assertEquals(0, link.getInputStream().readAllBytes().length);
      }
      assertEquals(dead, sender.broken.take());
    }
  }

  /** The impostor has let go of the port, and could pass a peer's or a client's proof on. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aNodeAnswersNobodyWhileAnImpostorHoldsAConnectionToItsPort() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port = TestPorts.next();
    ServerSocket impostor = new ServerSocket(port, 1, loopback);
    try (Socket victim = new Socket(loopback, port);
        Socket _ = impostor.accept()) {
      impostor.close();
      FutureTask<RecordingEndpoint> node =
          new FutureTask<>(() -> open(port, SECRET, Optional.empty()));
      Thread.ofPlatform().start(node);
      try (Socket relay = connectOnceListening(port)) {
        PeerHandshake.Hello hello = new PeerHandshake(new NodeId("victim"), "", "usual").hello();
        relay.getOutputStream().write(bytes(PeerHandshake.Hello.class, hello));
        relay.setSoTimeout(500);
        assertThrows(SocketTimeoutException.class, () -> relay.getInputStream().read());

        victim.shutdownOutput();
        relay.setSoTimeout(PATIENCE_MILLIS);
        assertEquals(node.get().id, receive(relay, PeerHandshake.Challenge.class).listener());
      }
    }
  }

  private static Socket connectOnceListening(int port) throws IOException, InterruptedException {
    while (true) {
      try {
        return new Socket(InetAddress.getLoopbackAddress(), port);
      } catch (ConnectException _) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void aNodeIsReachedUnderAnotherName() throws Exception {
    RecordingEndpoint receiver = open();
    open()
        .transport
        .send(new NodeId("localhost:" + receiver.port), Traffic.CONTROL, new byte[] {7});
    assertArrayEquals(new byte[] {7}, receiver.received.take().frame());
  }

  /** Plays the dialler, and returns all that it sent. */
  private static byte[] shakeHands(Socket link, PeerHandshake own, NodeId peer) throws IOException {
    PeerHandshake.Hello hello = own.hello();
    byte[] first = bytes(PeerHandshake.Hello.class, hello);
    link.getOutputStream().write(first);
    PeerHandshake.Challenge challenge = receive(link, PeerHandshake.Challenge.class);
    byte[] second =
        bytes(
            PeerHandshake.Response.class,
            own.respond(hello, challenge, peer, link.getRemoteSocketAddress()));
    link.getOutputStream().write(second);
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(first, second));
  }

  /** Plays the listener. */
  private static void challenge(Socket link, NodeId self) throws IOException {
    PeerHandshake.Challenge challenge =
        new PeerHandshake(self, SECRET, "usual")
            .challenge(receive(link, PeerHandshake.Hello.class), link.getLocalSocketAddress());
    link.getOutputStream().write(bytes(PeerHandshake.Challenge.class, challenge));
  }

  private static <T> byte[] bytes(Class<T> type, T message) {
    return ByteBufUtil.getBytes(PeerHandshake.encode(type, message));
  }

  private static <T> T receive(Socket link, Class<T> type) throws IOException {
    DataInputStream in = new DataInputStream(link.getInputStream());
    ByteBuf received = Unpooled.buffer();
    Optional<T> message = Optional.empty();
    while (message.isEmpty()) {
      message = PeerHandshake.decode(type, received.writeByte(in.readByte()));
    }
    return message.get();
  }

  private static void assertReaches(RecordingEndpoint sender, RecordingEndpoint receiver)
      throws InterruptedException {
    sender.transport.send(receiver.id, Traffic.CONTROL, new byte[] {7});
    assertArrayEquals(new byte[] {7}, receiver.received.take().frame());
  }

  private byte[] noise(int bound) {
    byte[] bytes = new byte[random.nextInt(bound)];
    random.nextBytes(bytes);
    return bytes;
  }

  private RecordingEndpoint open() throws IOException {
    return open(TestPorts.next(), SECRET, Optional.empty());
  }

  private RecordingEndpoint open(int port, String secret, Optional<NodeTls> tls)
      throws IOException {
    endpoints.add(new RecordingEndpoint(port, secret, tls));
    return endpoints.getLast();
  }
}
