package org.accrete.runtime.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.Memory;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.progress.termination.BatchCounter;

/**
 * Everything that one worker sends for one stage in one epoch, and its account of what it sent and
 * received. A new epoch gets a new one: nothing buffered, counted or remembered here outlives it.
 */
public final class Outbox implements RowSender, AutoCloseable {
  /** A stage of very many channels has shorter buffers, which take this fraction of the heap. */
  private static final int BUFFERS_PER_HEAP = 32;

  /** A node's further workers share what so many would get. */
  private static final int FULL_SHARES = 4;

  /** Running stages share that fraction. Beyond so many, the rest are small or idle. */
  private static final int MOST_SHARERS = 8;

  /** An ordinary stage has no more senders than this, and must never fail for their sake. */
  private static final int UNCHARGED_SENDERS = 16;

  /** A sender of wider rows counts as several. */
  private static final int COLUMNS_PER_SENDER = 8;

  /** The least buffer and the working arrays of a sender, its partitioner and its combiners. */
  private static final int VECTORS_PER_SENDER = 5;

  /** To relay so many rows costs about as much as a packet of their own. */
  private static final int VECTORS_PER_PACKET = 2;

  /**
   * The channels of the stage, and then a copy of each that leads to the {@link RelayPartitions}.
   */
  private final List<Channel> channels;

  private final RelayPartitions relays;
  private final int relayLevel;
  private final int[] firstHopChannel;
  private final int[] neighbours;
  private final int members;

  /** The stores whose rows go by relays only while they are few. */
  private int[] gatherable = {};

  private final int partitions;
  private final RuntimeLimits limits;
  private final Memory memory;
  private final LongConsumer beforeGrowth;
  private final long mostBufferedRows;
  private final BatchCounter batchCounter = new BatchCounter();
  private final CreditWindows credits;
  private final FrameWriter frameWriter;
  private final ChannelSender[] senders;
  private final boolean[] behind;
  private boolean[] rebuilt = {};
  private boolean onlyForRestored;
  private int generation;
  private int senderCount;
  private long rowsReceived;
  private long rowsFlushed;

  /**
   * {@code beforeGrowth} hears roughly how much heap each sender beyond the usual few is about to
   * take.
   */
  public Outbox(
      List<Channel> channels,
      RoutingTable routes,
      Rewind rewind,
      RuntimeLimits limits,
      Memory memory,
      SymbolDictionary symbols,
      SharedCredit sharedCredit,
      LongConsumer beforeGrowth) {
    this.beforeGrowth = beforeGrowth;

    this.partitions = routes.owners().length;
    this.limits = limits;
    this.memory = memory;
    relayLevel = channels.stream().mapToInt(Channel::level).max().orElse(0) + 1;
    this.channels =
        Stream.concat(channels.stream(), channels.stream().map(each -> each.onLevel(relayLevel)))
            .toList();
    long rowBytes = channels.stream().mapToLong(ChannelSender::bytesPerRow).sum();
    int sharers = Math.clamp(sharedCredit.runningStages(), 1, MOST_SHARERS);
    long shareBytes =
        limits.heapBytes()
            / BUFFERS_PER_HEAP
            / sharers
            * FULL_SHARES
            / Math.max(FULL_SHARES, routes.workers());
    mostBufferedRows = shareBytes / Math.max(1, rowBytes);
    relays = new RelayPartitions(routes);
    neighbours = routes.neighbours();
    members = routes.members();
    firstHopChannel = new int[channels.size()];
    Arrays.setAll(
        firstHopChannel,
        number -> relays.merge(channels.get(number)) ? number + firstHopChannel.length : number);
    credits =
        new CreditWindows(
            limits.creditBytes(), routes.members(), relayLevel + 1, routes.workers(), sharedCredit);
    if (Arrays.stream(firstHopChannel).anyMatch(number -> number >= firstHopChannel.length)) {
      credits.widen(neighbours);
    }
    frameWriter = new FrameWriter(routes, credits, batchCounter, symbols, limits, shareBytes);
    senders = new ChannelSender[this.channels.size()];
    behind = new boolean[partitions];
    rewind.behind().forEach(partition -> behind[partition] = true);
  }

  /** Names the stores of a recursion, before anything is sent. */
  public void setRecursive(IntStream stores) {
    gatherable =
        stores
            .filter(store -> relays.carry(channels.get(store)) && !channels.get(store).improves())
            .toArray();
    if (gatherable.length > 0) {
      credits.widen(neighbours);
    }
  }

  /**
   * Says how many rows the node gathers for a departure. If that leaves few for each member, a
   * recursion's rows go by the {@link RelayPartitions}.
   */
  public void expectDeparturesOf(long rows) {
    boolean areFew = rows < (long) members * VECTORS_PER_PACKET * limits.vectorRows();
    for (int store : gatherable) {
      firstHopChannel[store] = areFew ? store + firstHopChannel.length : store;
    }
  }

  /** The generation in which this worker now fires. */
  @Override
  public int generation() {
    return generation;
  }

  public void enterGeneration(int announced) {
    generation = Math.max(generation, announced);
  }

  /**
   * Says whether the rows to come are already in the stores of all partitions but those that this
   * epoch's rewind found behind. Rows that would lead further still go everywhere.
   */
  @Override
  public void restrictToRestored(boolean toThoseBehind) {
    onlyForRestored = toThoseBehind;
  }

  /** Says that no other partitions' stores are wanted. */
  public void restrictToRebuilt(IntStream wanted) {
    rebuilt = new boolean[partitions];
    wanted.forEach(partition -> rebuilt[partition] = true);
  }

  @Override
  public boolean hasCredit(int level) {
    return mayRelay() && isOpen(relayLevel) && isOpen(level);
  }

  /** Whether any level is closed, so that some rows must wait for their receivers. */
  public boolean lacksCredit() {
    for (int level = 0; level <= relayLevel; level++) {
      if (!isOpen(level)) {
        return true;
      }
    }
    return false;
  }

  public boolean mayRelay() {
    return isOpen(0);
  }

  private boolean isOpen(int level) {
    return credits.available(level) && !frameWriter.isDeferring(level);
  }

  /** Sends on the rows of a batch that came here to be merged. */
  public void relay(Batch batch, long[][] columns) {
    sendOn(
        batch.channel() - firstHopChannel.length,
        columns,
        batch.rows(),
        batch.generation(),
        batch.partition());
    consumed(batch);
  }

  public Channel channelOf(Batch batch) {
    return channels.get(batch.channel());
  }

  @Override
  public void send(int channel, long[][] columns, int count, int cause, int from) {
    boolean isForFew = onlyForRestored || rebuilt.length > 0;
    sendOn(isForFew ? channel : firstHopChannel[channel], columns, count, cause, from);
  }

  private void sendOn(int channel, long[][] columns, int count, int cause, int from) {
    if (senders[channel] == null) {
      senderCount += Math.max(1, channels.get(channel).types().size() / COLUMNS_PER_SENDER);
      if (senderCount > UNCHARGED_SENDERS) {
        beforeGrowth.accept(
            VECTORS_PER_SENDER
                * ChannelSender.bytesPerRow(channels.get(channel))
                * limits.vectorRows());
      }
      senders[channel] =
          new ChannelSender(
              channel,
              channels.get(channel),
              frameWriter::writeBatch,
              frameWriter.symbols,
              partitions,
              mostBufferedRows,
              limits,
              memory);
      if (firstHopChannel[channel % firstHopChannel.length] >= firstHopChannel.length) {
        senders[channel].alwaysCombine();
      }
      if (channel >= firstHopChannel.length) {
        senders[channel].sendViaRelays(relays.byPartition());
      }
    }
    int stamp = Math.min(cause, generation);
    boolean combinable = cause >= generation;
    boolean isLastHop = channels.get(channel).isLastHop();
    if (rebuilt.length > 0 && isLastHop) {
      senders[channel].sendOnlyTo(rebuilt, columns, count, stamp, combinable, from);
    } else if (onlyForRestored && isLastHop) {
      senders[channel].sendOnlyTo(behind, columns, count, stamp, combinable, from);
    } else {
      senders[channel].send(columns, count, stamp, combinable, from);
    }
  }

  /** Counts a batch as received, once all its consequences are merged or buffered here. */
  public void consumed(Batch batch) {
    batchCounter.received(batch.generation());
    rowsReceived += batch.rows();

    int level = channels.get(batch.channel()).level();
    int due = credits.consume(batch, level);
    if (due > 0) {
      frameWriter.returnCredit(batch, level, due);
    }
  }

  public void collectCredit(Inbox inbox) {
    for (FrameCodec.Credit credit = inbox.pollCredit();
        credit != null;
        credit = inbox.pollCredit()) {
      credits.spend(credit.member(), credit.level(), -credit.bytes());
    }
  }

  /** Puts every buffered row in a batch, which then counts as in transit. */
  public void pack() {
    for (ChannelSender sender : senders) {
      if (sender != null) {
        sender.flush();
      }
    }
  }

  /** Hands everything that is buffered to the {@link Departures}, and says in how many frames. */
  public int flush() {
    pack();
    rowsFlushed = frameWriter.rowsWritten;
    int frames = frameWriter.flush();
    if (frames > 0) {
      relays.avoidBacklogs(credits::unmergedAt);
    }
    return frames;
  }

  /** For an idle worker that does not flush: sends only what it is itself waiting for. */
  public int unblock() {
    return lacksCredit() ? frameWriter.unblock() : 0;
  }

  /** How many rows it has taken since the last flush, apart from those that it has dropped. */
  public long rowsSinceFlush() {
    long rows = frameWriter.rowsWritten - rowsFlushed;
    for (ChannelSender sender : senders) {
      rows += sender == null ? 0 : sender.bufferedRows();
    }
    return rows;
  }

  /** After {@link #pack}, the sum over all workers is the number of rows in transit. */
  public long rowsSentLessReceived() {
    return frameWriter.rowsWritten - rowsReceived;
  }

  /** Rows that are still buffered are in no batch, so {@link #pack} before reading it. */
  public BatchCounter batchCounter() {
    return batchCounter;
  }

  /** Frames that start from now on tell their receivers of a chain of so many hops. */
  public void setHops(int hops) {
    frameWriter.hops = hops;
  }

  /** Bytes that have left this node since the last call. */
  public long takeBytesSent() {
    return frameWriter.takeBytesSent();
  }

  @Override
  public void close() {
    frameWriter.close();
    credits.close();
    for (ChannelSender sender : senders) {
      if (sender != null) {
        sender.close();
      }
    }
  }
}
