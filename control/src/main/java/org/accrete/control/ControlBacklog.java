package org.accrete.control;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.accrete.control.message.ControlMessage;
import org.accrete.core.env.Mailbox;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.core.wire.MalformedMessage;

/**
 * Lets a control agent that has fallen behind catch up. Senders repeat what is not answered, so a
 * leader that is short of processors would otherwise fall further behind for ever. The outcomes of
 * its commits wait in the same mailbox, and one that is too late ends its term.
 *
 * <p>An agent that is behind only reads and sends heartbeats, until it has read all that was
 * waiting. Meanwhile it keeps only so many of the messages that will be repeated. Direct answers
 * are always kept: they come no faster than it asks, and a missing one would count against its
 * sender.
 */
final class ControlBacklog {
  static final int TASKS_PER_STEP = 512;

  /** Room for a burst, or for a pause of the agent. */
  static final int MOST_WAITING = 8_192;

  /**
   * While messages wait for longer, there is room for only one step's. A request must wait a few
   * times over for its reply, and its sender would otherwise have given up.
   */
  private static final long LONGEST_WAIT_NANOS = 1_000_000_000;

  private final Mailbox mailbox;
  private final LongSupplier clock;
  private final BiConsumer<NodeId, ControlMessage> receiver;
  private final AtomicInteger waiting = new AtomicInteger();
  private volatile int room = MOST_WAITING;
  private boolean behind;

  ControlBacklog(Mailbox mailbox, LongSupplier clock, BiConsumer<NodeId, ControlMessage> receiver) {
    this.mailbox = mailbox;
    this.clock = clock;
    this.receiver = receiver;
  }

  /** Takes a frame of control traffic. Safe for any thread. */
  void receive(NodeId from, byte[] frame) {
    if (waiting.get() < room || mustBeKept(frame)) {
      waiting.incrementAndGet();
      long cameAt = clock.getAsLong();
      mailbox.execute(() -> open(from, frame, cameAt));
    }
  }

  /** Runs one step's tasks, and says how many. */
  int run() {
    boolean wasBehind = behind;
    int done = mailbox.run(TASKS_PER_STEP);
    if (!wasBehind && done == TASKS_PER_STEP) {
      behind = true;
      mailbox.execute(() -> behind = false);
    }
    return done;
  }

  /** It is false for at least one step after each backlog, however much has come since. */
  boolean isBehind() {
    return behind;
  }

  private void open(NodeId from, byte[] frame, long cameAt) {
    waiting.decrementAndGet();
    room = clock.getAsLong() - cameAt > LONGEST_WAIT_NANOS ? TASKS_PER_STEP : MOST_WAITING;
    try {
      receiver.accept(from, Codec.decode(ControlMessage.class, frame));
    } catch (MalformedMessage _) {
      // As good as lost, which every control message may be.
    }
  }

  private static boolean mustBeKept(byte[] frame) {
    try {
      return switch (Codec.decode(ControlMessage.class, frame)) {
        case ControlMessage.Call _,
            ControlMessage.Suspicion _,
            ControlMessage.Forwarded _,
            ControlMessage.JoinRequest _,
            ControlMessage.Probe _ ->
            false;
        default -> true;
      };
    } catch (MalformedMessage _) {
      return false;
    }
  }
}
