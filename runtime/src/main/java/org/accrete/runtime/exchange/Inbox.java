package org.accrete.runtime.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.Reservation;
import org.accrete.runtime.progress.termination.BatchCounter;
import org.jspecify.annotations.Nullable;

/**
 * What has arrived for one worker, stage and epoch. Any thread adds to it. It never refuses: the
 * senders' {@link CreditWindows} bound it, and a {@link Reservation} its part of the heap.
 */
public final class Inbox {
  /** The queue that all the stores' channels share. Each exchange's channel has one of its own. */
  public static final int STORES = -1;

  private final BatchQueue forStores;
  private final BatchQueue forRelay;
  private final List<BatchQueue> byChannel = new ArrayList<>();
  private final Queue<FrameCodec.Credit> credits = new ConcurrentLinkedQueue<>();
  private final AtomicInteger mostHops = new AtomicInteger(-1);
  private final BatchCounter waiting = new BatchCounter();
  private final Runnable wake;

  public Inbox(List<Channel> channels, Reservation heap, Memory memory, Runnable wake) {
    this.wake = wake;
    forStores = new BatchQueue(heap, memory);
    forRelay = new BatchQueue(heap, memory);
    for (Channel channel : channels) {
      byChannel.add(channel.level() == 0 ? forStores : new BatchQueue(heap, memory));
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

  private @Nullable Batch take(BatchQueue queue) {
    Batch batch = queue.poll();
    if (batch != null) {
      synchronized (waiting) {
        waiting.received(batch.generation());
      }
    }
    return batch;
  }

  /** Whether a batch of an earlier generation is waiting here, and so is not lost. */
  public boolean holdsBatchesBefore(int generation) {
    synchronized (waiting) {
      return !waiting.before(generation).balanced();
    }
  }

  public boolean isEmpty() {
    return credits.isEmpty()
        && forStores.isEmpty()
        && forRelay.isEmpty()
        && byChannel.stream().allMatch(BatchQueue::isEmpty);
  }

  /** Its epoch or its stage is over. Whatever may wait for the disk is left to {@code freeing}. */
  public void close(Executor freeing) {
    forRelay.close(freeing);
    byChannel.forEach(queue -> queue.close(freeing));
  }

  /** The most hops behind any batch that has arrived since the last call; -1 if none has. */
  public int takeHops() {
    return mostHops.getAndSet(-1);
  }

  void noteHops(int hops) {
    mostHops.accumulateAndGet(hops, Math::max);
  }

  FrameCodec.@Nullable Credit pollCredit() {
    return credits.poll();
  }

  void offer(Batch batch) {
    if ((batch.channel() < byChannel.size() ? byChannel.get(batch.channel()) : forRelay)
        .add(batch)) {
      synchronized (waiting) {
        waiting.sent(batch.generation());
      }
    }
    wake.run();
  }

  void offer(FrameCodec.Credit credit) {
    credits.add(credit);
    wake.run();
  }
}
