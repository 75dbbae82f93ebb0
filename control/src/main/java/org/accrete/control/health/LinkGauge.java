package org.accrete.control.health;

import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.accrete.control.health.LinkCheck.Filler;
import org.accrete.control.health.LinkCheck.FillerReceipt;
import org.accrete.control.health.LinkCheck.FillerRequest;
import org.accrete.control.message.HealthMessage.TestResult;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;

/**
 * Measures how much this node can send and receive. A link is as fast as its slower direction, but
 * no slower than its data is moving: a hub may fill one direction so that the receipts for the
 * other are late. Safe for any thread.
 */
final class LinkGauge {
  private static final int FILLER_BYTES = 128 << 10;

  /** Four round trips of the growing window. Fewer would measure the delay, and not the rate. */
  private static final int MOST_FILLERS = 30;

  /** The window grows from this as TCP's does, so that little is left queued on a slow link. */
  private static final int FIRST_WINDOW = 2;

  private final Scheduler clock;
  private final Network network;
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();
  private Optional<LinkTest> running = Optional.empty();

  LinkGauge(Scheduler clock, Network network) {
    this.clock = clock;
    this.network = network;
  }

  /** Counts data, but not fillers, as does the next. */
  void sent(int bytes) {
    sentBytes.add(bytes);
  }

  void received(int bytes) {
    receivedBytes.add(bytes);
  }

  synchronized SpeedTest test(long id, NodeId partner) {
    running = Optional.of(new LinkTest(id, partner));
    return running.get();
  }

  void fillerRequested(NodeId from, long test) {
    sendFiller(from, test, true);
  }

  synchronized void fillerArrived(NodeId from, long test, boolean requested) {
    if (requested) {
      running.filter(each -> each.id == test).ifPresent(each -> each.inward.delivered());
    } else {
      new FillerReceipt(test).sendTo(from, network);
    }
  }

  synchronized void fillerDelivered(long test) {
    running.filter(each -> each.id == test).ifPresent(each -> each.outward.delivered());
  }

  private void sendFiller(NodeId to, long test, boolean requested) {
    new Filler(test, requested, new byte[FILLER_BYTES]).sendTo(to, network);
  }

  private final class LinkTest implements SpeedTest {
    final long id;
    final Direction outward;
    final Direction inward;

    LinkTest(long id, NodeId partner) {
      this.id = id;
      outward = new Direction(sentBytes, () -> sendFiller(partner, id, false));
      inward = new Direction(receivedBytes, () -> new FillerRequest(id).sendTo(partner, network));
    }

    @Override
    public Optional<TestResult> poll() {
      synchronized (LinkGauge.this) {
        outward.advance();
        inward.advance();
        double ofData = Math.max(outward.dataRate, inward.dataRate);
        return outward.rate.flatMap(out ->
            inward.rate.map(in -> new TestResult(id, Math.max(ofData, Math.min(out, in)), 0)));
      }
    }
  }

  private final class Direction {
    private final LongAdder dataBytes;
    private final long dataBytesBefore;
    private final Runnable startFiller;
    private final long startNanos = clock.nanos();
    private int started;
    private int delivered;
    Optional<Double> rate = Optional.empty();
    double dataRate;

    Direction(LongAdder dataBytes, Runnable startFiller) {
      this.dataBytes = dataBytes;
      this.dataBytesBefore = dataBytes.sum();
      this.startFiller = startFiller;
    }

    void delivered() {
      delivered++;
      advance();
    }

    void advance() {
      long elapsedNanos = clock.nanos() - startNanos;
      if (rate.isEmpty()
          && (delivered == MOST_FILLERS || elapsedNanos >= SpeedTest.DURATION_NANOS)) {
        dataRate = Speeds.perSecond(dataBytes.sum() - dataBytesBefore, elapsedNanos);
        rate =
            Optional.of(dataRate + Speeds.perSecond((long) delivered * FILLER_BYTES, elapsedNanos));
      }
      int window = FIRST_WINDOW + delivered;
      for (; rate.isEmpty() && started < Math.min(MOST_FILLERS, delivered + window); started++) {
        startFiller.run();
      }
    }
  }
}
