package org.accrete.runtime.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What has arrived for one worker, stage and epoch. Any thread adds to it. It never refuses,
 * because the senders' {@link CreditWindows} bound it.
 */
public final class Inbox {
  /** The queue that all the stores' channels share. Each exchange's channel has one of its own. */
  public static final int STORES = -1;

  private final Queue<Batch> forStores = new ConcurrentLinkedQueue<>();
  private final Queue<Batch> forRelay = new ConcurrentLinkedQueue<>();
  private final List<Queue<Batch>> byChannel = new ArrayList<>();
  private final Queue<FrameCodec.Credit> credits = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();
  private final Runnable wake;

  public Inbox(List<Channel> channels, Runnable wake) {
    this.wake = wake;
    for (Channel channel : channels) {
      byChannel.add(channel.level() == 0 ? forStores : new ConcurrentLinkedQueue<>());
    }
  }

  /** The next batch for the {@link #STORES}, or of an exchange's channel. */
  public @Nullable Batch poll(int channel) {
    return take(channel == STORES ? forStores : byChannel.get(channel));
  }

  /** The next batch that is only passing, to be merged with others and sent on. */
  public @Nullable Batch pollForRelay() {
    return take(forRelay);
  }

  /** Of the batches that are waiting. */
  public long bytes() {
    return bytes.get();
  }

  private @Nullable Batch take(Queue<Batch> queue) {
    Batch batch = queue.poll();
    if (batch != null) {
      bytes.addAndGet(-batch.bytes());
    }
    return batch;
  }

  public boolean isEmpty() {
    return credits.isEmpty()
        && forStores.isEmpty()
        && forRelay.isEmpty()
        && byChannel.stream().allMatch(Queue::isEmpty);
  }

  FrameCodec.@Nullable Credit pollCredit() {
    return credits.poll();
  }

  void offer(Batch batch) {
    bytes.addAndGet(batch.bytes());
    (batch.channel() < byChannel.size() ? byChannel.get(batch.channel()) : forRelay).add(batch);
    wake.run();
  }

  void offer(FrameCodec.Credit credit) {
    credits.add(credit);
    wake.run();
  }
}
