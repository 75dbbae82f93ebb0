package org.accrete.server.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.accrete.core.env.Network.Traffic;
import org.accrete.server.TestPorts;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.NodeTls;
import org.accrete.server.security.Tls;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links of facts over real connections that break. */
@Timeout(240)
class ResumedLinkTest {
  /** No link gives up, and no receipt tires of waiting, while a test runs. */
  private static final Duration PATIENT = Duration.ofHours(1);

  private static final long HEAP_BYTES = 1 << 30;

  private final List<AutoCloseable> opened = new ArrayList<>();
  private final Random random = new Random(1);

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  /** The dialler's bytes are the handshake, its receipt, and then two frames. */
  @Test
  void framesArriveOnceWhereverEitherDirectionIsCut() throws Exception {
    RecordingEndpoint sender = open(PATIENT);
    RecordingEndpoint receiver = open(PATIENT);
    CuttingProxy proxy = between(sender, receiver);
    expect(receiver, send(sender, receiver, 9, 0));
    long forward = proxy.forwardBytes.get();
    long backward = proxy.backwardBytes.get();

    for (long at = 0; at <= forward + backward; at++) {
      proxy.swallows = true;
      List<byte[]> frames = send(sender, receiver, 9, 0);
      proxy.swallowed.acquire(2 * FrameHeader.BYTES + 9);
      proxy.swallows = false;
      proxy.cuts.add(
          at < forward
              ? new CuttingProxy.Cut(at, Long.MAX_VALUE)
              : new CuttingProxy.Cut(Long.MAX_VALUE, at - forward));
      proxy.cutNow();
      expect(receiver, frames);
    }

    assertEquals(List.of(), List.copyOf(proxy.cuts));
    assertNothingElse(sender, receiver);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesOfEverySizeOutlastCutsInBothLinks(boolean secure, @TempDir Path folder)
      throws Exception {
    Optional<NodeTls> tls =
        secure ? Optional.of(Tls.forNode(Credentials.createWithTls(folder))) : Optional.empty();
    RecordingEndpoint one = open(TestPorts.next(), tls, PATIENT, HEAP_BYTES);
    RecordingEndpoint other = open(TestPorts.next(), tls, PATIENT, HEAP_BYTES);
    List<CuttingProxy> proxies = List.of(between(one, other), between(other, one));
    for (CuttingProxy proxy : proxies) {
      random
          .longs(30, 0, 500_000)
          .forEach(at -> proxy.cuts.add(new CuttingProxy.Cut(at, Long.MAX_VALUE)));
    }
    int[] sizes = IntStream.range(0, 600).map(i -> random.nextInt(1 << (i % 20))).toArray();

    List<byte[]> there = send(one, other, sizes);
    List<byte[]> back = send(other, one, sizes);

    expect(other, there);
    expect(one, back);
    proxies.forEach(proxy -> assertTrue(proxy.connections.get() > 30));
    assertNothingElse(one, other);
    assertNothingElse(other, one);
  }

  @Test
  void smallFramesWaitForTheRestThatTheirReceiverAsksFor() throws Exception {
    RecordingEndpoint sender = open(PATIENT);
    RecordingEndpoint busy = open(PATIENT);
    busy.wantedRestNanos = PATIENT.toNanos();
    List<byte[]> waiting = List.of();
    for (int round = 0; round < 10 && waiting.isEmpty(); round++) {
      expect(sender, send(busy, sender, 1));
      List<byte[]> sent = send(sender, busy, 1);
      waiting = busy.received.poll(1, TimeUnit.SECONDS) == null ? sent : List.of();
    }
    assertEquals(1, waiting.size());

    List<byte[]> large = send(sender, busy, 100_000);
    expect(busy, waiting);
    expect(busy, large);
  }

  @Test
  void receiptsRideOnFactsThatGoTheOtherWay() throws Exception {
    RecordingEndpoint one = open(PATIENT);
    RecordingEndpoint other = open(PATIENT);
    CuttingProxy proxy = between(one, other);
    expect(other, send(one, other, 1));
    long ofTheHandshake = proxy.backwardBytes.get();

    for (int round = 0; round < 100; round++) {
      expect(other, send(one, other, 50_000));
      assertTrue(one.transport.retainedBytes() > 50_000);
      expect(one, send(other, one, 1));
      assertEquals(0, one.transport.retainedBytes());
    }

    assertEquals(ofTheHandshake, proxy.backwardBytes.get());
  }

  @Test
  void aFlowInOneDirectionGetsAReceiptForEachMebibyte() throws Exception {
    RecordingEndpoint sender = open(PATIENT);
    RecordingEndpoint receiver = open(PATIENT);
    CuttingProxy proxy = between(sender, receiver);
    expect(receiver, send(sender, receiver, 0));
    long ofTheHandshake = proxy.backwardBytes.get();

    for (int frame = 0; frame < 8 * 64; frame++) {
      expect(receiver, send(sender, receiver, (int) IncomingStream.BYTES_PER_RECEIPT / 64));
    }

    await(() -> sender.transport.retainedBytes() == 0);
    assertEquals(8 * Receipt.BYTES, proxy.backwardBytes.get() - ofTheHandshake);
  }

  @Test
  void aLastFrameGetsItsReceiptAndThenItsIdleLinkIsClosed() throws Exception {
    RecordingEndpoint sender = open(PATIENT);
    RecordingEndpoint receiver = open(Duration.ofMillis(100));
    expect(receiver, send(sender, receiver, 1));
    await(() -> sender.transport.retainedBytes() == 0);
    assertEquals(1, sender.dials.get());

    receiver.strangers.add(sender.id);
    expect(sender, send(receiver, sender, 1));
    expect(receiver, send(sender, receiver, 1));
    await(() -> !receiver.transport.prepareLink(sender.id));
    assertNothingElse(receiver, sender);
  }

  @Test
  void framesThatWereLetGoAreReportedOnlyIfTheyAreMissing() throws Exception {
    RecordingEndpoint sender = open(TestPorts.next(), Optional.empty(), PATIENT, 1 << 20);
    RecordingEndpoint receiver = open(PATIENT);
    CuttingProxy proxy = between(sender, receiver);
    for (int frame = 0; frame < 10; frame++) {
      expect(receiver, send(sender, receiver, 60_000));
      assertTrue(sender.transport.retainedBytes() < 1 << 17);
    }
    proxy.cutNow();
    assertNothingElse(sender, receiver);

    swallow(proxy, sender, receiver, 60_000, 60_000);
    proxy.cutNow();

    assertEquals(receiver.id, sender.lostFacts.take());
    assertNothingElse(sender, receiver);
  }

  @Test
  void aRestartedPeerIsSentNothingAgain() throws Exception {
    RecordingEndpoint sender = open(PATIENT);
    RecordingEndpoint first = open(PATIENT);
    CuttingProxy proxy = between(sender, first);
    expect(first, send(sender, first, 5));

    first.close();
    RecordingEndpoint second = open(first.port, Optional.empty(), PATIENT, HEAP_BYTES);

    assertEquals(first.id, sender.lostFacts.take());
    assertNothingElse(sender, second);
    assertTrue(proxy.connections.get() > 1);
  }

  @Test
  void aRestartedSenderBeginsAnotherStream() throws Exception {
    RecordingEndpoint first = open(PATIENT);
    RecordingEndpoint receiver = open(PATIENT);
    expect(receiver, send(first, receiver, 5, 5));
    first.close();

    assertNothingElse(open(first.port, Optional.empty(), PATIENT, HEAP_BYTES), receiver);
  }

  @Test
  void nothingIsResumedAfterAnEviction() throws Exception {
    RecordingEndpoint sender = open(PATIENT);
    RecordingEndpoint receiver = open(PATIENT);
    CuttingProxy proxy = between(sender, receiver);
    expect(receiver, send(sender, receiver, 5));
    swallow(proxy, sender, receiver, 7);

    sender.transport.disconnect(receiver.id);

    assertEquals(receiver.id, sender.lostFacts.take());
    assertEquals(0, sender.transport.retainedBytes());
    assertNothingElse(sender, receiver);
  }

  @Test
  void aPeerThatStaysOutOfReachIsGivenUp() throws Exception {
    RecordingEndpoint sender = open(Duration.ofMillis(100));
    RecordingEndpoint receiver = open(PATIENT);
    between(sender, receiver).rejects = true;

    send(sender, receiver, 5);

    assertEquals(receiver.id, sender.lostFacts.take());
    assertTrue(sender.dials.get() > 1);
  }

  @Test
  void aFrameThatCannotBeTakenIsReportedAndNotSentAgain() throws Exception {
    RecordingEndpoint sender = open(PATIENT);
    RecordingEndpoint receiver = open(PATIENT);

    sender.transport.send(receiver.id, Traffic.FACTS, RecordingEndpoint.POISON);

    assertEquals(sender.id, receiver.lostFacts.take());
    assertNothingElse(sender, receiver);
  }

  @Test
  void aConnectionThatWasReplacedAddsNothing() {
    IncomingStream stream = new IncomingStream(PATIENT.toNanos());
    EmbeddedChannel older = new EmbeddedChannel();
    EmbeddedChannel newer = new EmbeddedChannel();
    stream.resumeOn(older);
    assertTrue(stream.count(older, 1));

    stream.resumeOn(newer);

    assertFalse(stream.count(older, 1));
    assertEquals(1, Receipt.readFrom(newer.readOutbound()).frames());
    assertEquals(Optional.empty(), stream.takeReceipt());
  }

  private void swallow(
      CuttingProxy proxy, RecordingEndpoint from, RecordingEndpoint to, int... sizes)
      throws InterruptedException {
    proxy.swallows = true;
    send(from, to, sizes);
    proxy.swallowed.acquire(IntStream.of(sizes).map(size -> size + FrameHeader.BYTES).sum());
    proxy.swallows = false;
  }

  /** A link keeps its order, so any frame that came twice would come before this one. */
  private void assertNothingElse(RecordingEndpoint from, RecordingEndpoint to)
      throws InterruptedException {
    expect(to, send(from, to, 16));
    assertEquals(List.of(), List.copyOf(from.lostFacts));
    assertEquals(List.of(), List.copyOf(to.lostFacts));
  }

  private List<byte[]> send(RecordingEndpoint from, RecordingEndpoint to, int... sizes) {
    List<byte[]> frames = IntStream.of(sizes).mapToObj(byte[]::new).toList();
    for (byte[] frame : frames) {
      random.nextBytes(frame);
      from.transport.send(to.id, Traffic.FACTS, frame);
    }
    return frames;
  }

  private static void expect(RecordingEndpoint at, List<byte[]> frames)
      throws InterruptedException {
    for (byte[] frame : frames) {
      assertArrayEquals(frame, at.received.take().frame());
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  private CuttingProxy between(RecordingEndpoint from, RecordingEndpoint to) throws IOException {
    CuttingProxy proxy = new CuttingProxy(to.port);
    opened.add(proxy);
    from.detours.put(to.id, proxy.port());
    return proxy;
  }

  private RecordingEndpoint open(Duration longestIdle) throws IOException {
    return open(TestPorts.next(), Optional.empty(), longestIdle, HEAP_BYTES);
  }

  private RecordingEndpoint open(
      int port, Optional<NodeTls> tls, Duration longestIdle, long heapBytes) throws IOException {
    RecordingEndpoint endpoint =
        new RecordingEndpoint(port, "shared", "usual", tls, longestIdle, heapBytes);
    opened.add(endpoint);
    return endpoint;
  }
}
