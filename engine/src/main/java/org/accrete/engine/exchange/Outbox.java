package org.accrete.engine.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.base.columns.Symbols;
import org.accrete.base.memory.Memory;
import org.accrete.engine.port.Rewind;
import org.accrete.engine.port.Sizing;
import org.accrete.engine.termination.Ledger;

/**
 * Everything that one worker sends for one stage in one epoch, and its account of what it sent and
 * received. A new epoch gets a new one: nothing buffered, counted or remembered here outlives it.
 */
public final class Outbox implements AutoCloseable {
  /** The channels of the stage, and then a twin of each that leads to the {@link Relays}. */
  private final List<Channel> channels;

  private final Relays relays;
  private final int relayLevel;
  private final int[] firstLeg;
  private final int partitions;
  private final Sizing sizing;
  private final Memory memory;
  private final Ledger ledger = new Ledger();
  private final Credits credits;
  private final Shipper shipper;
  private final Sender[] senders;
  private final boolean[] everyPartition;
  private final boolean[] behind;
  private boolean onlyForThoseBehind;
  private int generation;

  public Outbox(
      List<Channel> channels,
      Routes routes,
      Rewind rewind,
      Sizing sizing,
      Memory memory,
      Symbols symbols) {

    this.partitions = routes.owners().length;
    this.sizing = sizing;
    this.memory = memory;
    relayLevel = channels.stream().mapToInt(Channel::level).max().orElse(0) + 1;
    this.channels =
        Stream.concat(channels.stream(), channels.stream().map(each -> each.onLevel(relayLevel)))
            .toList();
    relays = new Relays(routes);
    firstLeg = new int[channels.size()];
    Arrays.setAll(
        firstLeg, number -> relays.merge(channels.get(number)) ? number + firstLeg.length : number);
    credits = new Credits(sizing.creditBytes(), routes.members(), relayLevel + 1, routes.workers());
    if (Arrays.stream(firstLeg).anyMatch(number -> number >= firstLeg.length)) {
      credits.widen(routes.neighbours());
    }
    shipper = new Shipper(routes, credits, ledger, symbols, sizing.vectorRows());
    senders = new Sender[this.channels.size()];
    everyPartition = new boolean[partitions];
    Arrays.fill(everyPartition, true);
    behind = new boolean[partitions];
    rewind.behind().forEach(partition -> behind[partition] = true);
  }

  /** The generation in which this worker now fires. */
  public int generation() {
    return generation;
  }

  public void enter(int announced) {
    generation = Math.max(generation, announced);
  }

  /**
   * Says whether the rows to come are already in the stores of all partitions but those that this
   * epoch's rewind found behind. Rows for an exchange still go everywhere: they lead further.
   */
  public void narrow(boolean toThoseBehind) {
    onlyForThoseBehind = toThoseBehind;
  }

  /** Whether a segment that sends to stores, and on this level, may produce another vector. */
  public boolean hasCredit(int level) {
    return mayRelay() && credits.available(relayLevel) && credits.available(level);
  }

  public boolean mayRelay() {
    return credits.available(0);
  }

  /** Sends on the rows of a batch that came here to be merged. */
  public void relay(Batch batch, long[][] columns) {
    sendOn(
        batch.channel() - firstLeg.length,
        columns,
        batch.rows(),
        batch.generation(),
        batch.partition());
    consumed(batch);
  }

  public Channel channelOf(Batch batch) {
    return channels.get(batch.channel());
  }

  /** Sends rows that follow from a firing of the given generation, from partition {@code from}. */
  public void send(int channel, long[][] columns, int count, int cause, int from) {
    sendOn(onlyForThoseBehind ? channel : firstLeg[channel], columns, count, cause, from);
  }

  private void sendOn(int channel, long[][] columns, int count, int cause, int from) {
    if (senders[channel] == null) {
      senders[channel] =
          new Sender(channel, channels.get(channel), shipper, partitions, sizing, memory);
      if (firstLeg[channel % firstLeg.length] >= firstLeg.length) {
        senders[channel].siftAlways();
      }
      if (channel >= firstLeg.length) {
        senders[channel].divert(relays.byPartition());
      }
    }
    boolean narrowed = onlyForThoseBehind && channels.get(channel).level() == 0;
    // A narrowed row must not be remembered as sent: a join with a newer fact may have made it.
    boolean siftable = cause >= generation && !narrowed;
    senders[channel].send(
        columns,
        count,
        Math.min(cause, generation),
        siftable,
        from,
        narrowed ? behind : everyPartition);
  }

  /** Counts a batch as received, once all its consequences are merged or buffered here. */
  public void consumed(Batch batch) {
    ledger.received(batch.generation());

    int level = channels.get(batch.channel()).level();
    int due = credits.consume(batch, level);
    if (due > 0) {
      shipper.returnCredit(batch, level, due);
    }
  }

  public void collectCredit(Inbox inbox) {
    for (Frames.Credit credit = inbox.pollCredit(); credit != null; credit = inbox.pollCredit()) {
      credits.spend(credit.member(), credit.level(), -credit.bytes());
    }
  }

  /** Sends everything that is buffered, and says in how many frames. */
  public int flush() {
    for (Sender sender : senders) {
      if (sender != null) {
        sender.flush();
      }
    }
    return shipper.flush();
  }

  /** Flushes first, so that no consequence hides from the count in a buffer. */
  public Ledger settledLedger() {
    flush();
    return ledger;
  }

  /** Bytes that have left this node since the last call. */
  public long takeBytesSent() {
    return shipper.takeBytesSent();
  }

  @Override
  public void close() {
    for (Sender sender : senders) {
      if (sender != null) {
        sender.close();
      }
    }
  }
}
