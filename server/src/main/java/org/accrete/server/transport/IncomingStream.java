package org.accrete.server.transport;

import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The receiver's end of a stream of facts, which outlives its connections. Safe for any thread.
 *
 * <p>Invariant: only the connection that resumed it last may add to it, and that one was told how
 * many frames had been counted. So no frame is counted twice, whatever an older connection still
 * brings.
 *
 * <p>Receipts ride on the facts that go the other way. Only if there have been none for a while, or
 * for many bytes, does a receipt get a packet of its own, on the connection that the frames came
 * by.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class IncomingStream {
  /** So many bytes cost fifty times what the packet of their receipt does. */
  static final long BYTES_PER_RECEIPT = 1 << 20;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final long id = RANDOM.nextLong(1, Long.MAX_VALUE);
  private final long patienceNanos;
  private @Nullable Channel connection;
  private long frames;
  private long toldFrames;
  private long untoldBytes;
  private boolean isReminderSet;

  /** A receipt waits so long for a ride, or at most twice that. */
  IncomingStream(long patienceNanos) {
    this.patienceNanos = patienceNanos;
  }

  boolean isNamedBy(Receipt receipt) {
    return receipt.stream() == id;
  }

  /** Takes frames from this connection only, and tells it where to begin. */
  synchronized void resumeOn(Channel next) {
    Optional.ofNullable(connection).ifPresent(Channel::close);
    connection = next;
    tell(next);
  }

  /** Counts a frame, unless its connection has been replaced. Only then may it be delivered. */
  synchronized boolean count(Channel from, int bytes) {
    if (!from.equals(connection)) {
      return false;
    }
    frames++;
    untoldBytes += bytes;
    if (untoldBytes >= BYTES_PER_RECEIPT && isReady(from)) {
      tell(from);
    }
    setReminder(from);
    return true;
  }

  /** The receipt for frames that have had none, which the caller must send. */
  synchronized Optional<Receipt> takeReceipt() {
    return toldFrames < frames ? Optional.of(issueReceipt()) : Optional.empty();
  }

  private void setReminder(Channel open) {
    if (!isReminderSet && toldFrames < frames) {
      isReminderSet = true;
      long due = frames;
      open.eventLoop().schedule(() -> remind(due), patienceNanos, TimeUnit.NANOSECONDS);
    }
  }

  private synchronized void remind(long due) {
    isReminderSet = false;
    Channel open = connection;
    if (open != null && open.isOpen()) {
      if (toldFrames < due && isReady(open)) {
        tell(open);
      }
      setReminder(open);
    }
  }

  /** A new connection is unregistered for a moment, while it moves to its lane's loop. */
  private static boolean isReady(Channel open) {
    return open.isRegistered() && open.isWritable();
  }

  private void tell(Channel open) {
    open.writeAndFlush(
        issueReceipt().writeTo(open.alloc().ioBuffer(Receipt.BYTES)), open.voidPromise());
  }

  private Receipt issueReceipt() {
    toldFrames = frames;
    untoldBytes = 0;
    return new Receipt(id, frames);
  }
}
