package org.accrete.runtime.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.accrete.core.table.RunContext;
import org.accrete.runtime.port.RuntimeLimits;
import org.jspecify.annotations.Nullable;

/**
 * Thins out a task's rows as an {@link Outbox} would, and hands them over partition by partition.
 * Nothing leaves the node, so it needs no credit.
 */
public final class RowRouter implements RowSender, AutoCloseable {
  /** Takes {@code rows[..][first..first + count)}, which are at most a vector. */
  public interface Sink {
    void add(int channel, int partition, long[][] rows, int first, int count);
  }

  private final @Nullable ChannelSender[] senders;

  /**
   * The rows of any channel that is not {@code wanted} are dropped. Its buffers take at most about
   * {@code heapBytes}.
   */
  public RowRouter(
      List<Channel> channels,
      List<Integer> wanted,
      int partitions,
      long heapBytes,
      RuntimeLimits limits,
      RunContext context,
      Sink sink) {
    senders = new ChannelSender[channels.size()];
    long rowBytes = wanted.stream().map(channels::get).mapToLong(ChannelSender::bytesPerRow).sum();
    for (int channel : wanted) {
      senders[channel] =
          new ChannelSender(
              channel,
              channels.get(channel),
              (partition, number, _, _, rows, first, count) ->
                  sink.add(number, partition, rows, first, count),
              context.symbols(),
              partitions,
              heapBytes / rowBytes,
              limits,
              context.memory());
    }
  }

  @Override
  public boolean hasCredit(int level) {
    return true;
  }

  @Override
  public void send(int channel, long[][] columns, int count, int cause, int from) {
    ChannelSender sender = senders[channel];
    if (sender != null) {
      sender.send(columns, count, generation(), true, from);
    }
  }

  /** Hands over the rows that it still holds. */
  public void flush() {
    Arrays.stream(senders).filter(Objects::nonNull).forEach(ChannelSender::flush);
  }

  @Override
  public void close() {
    Arrays.stream(senders).filter(Objects::nonNull).forEach(ChannelSender::close);
  }
}
