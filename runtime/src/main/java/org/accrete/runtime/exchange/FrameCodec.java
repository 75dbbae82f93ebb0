package org.accrete.runtime.exchange;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;

/**
 * The frames that carry facts. After a header and its sender's count of hops, each holds any number
 * of batches for the receiving node's partitions, and of credits for its workers.
 */
public final class FrameCodec {
  private static final int CREDIT = -1;

  /** Another worker's frame follows, from its header on. */
  private static final int NEXT_FRAME = -2;

  /** The header, and the count of hops. */
  private static final int OPENING_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;

  /** Who sent a frame, and for what. */
  public record Header(long stage, long epoch, int member, int worker) {
    public static Header of(byte[] frame) {
      return read(ColumnCodec.reader(frame));
    }

    private static Header read(ByteBuffer in) {
      return new Header(in.getLong(), in.getLong(), in.getInt(), in.getInt());
    }

    void write(ByteSink out) {
      out.putLong(stage).putLong(epoch).putInt(member).putInt(worker);
    }
  }

  /** A member has dealt with this many bytes of one level. */
  record Credit(int member, int level, int bytes) {}

  private FrameCodec() {}

  /**
   * Starts a batch. Its columns must follow, and then {@link #endBatch} with what this returned.
   */
  static int beginBatch(ByteSink out, int partition, int channel, int generation, int rows) {
    int start = out.size();
    out.putInt(partition).putInt(0).putInt(channel).putInt(generation).putInt(rows);
    return start;
  }

  /** Returns the batch's size. */
  static int endBatch(ByteSink out, int start) {
    out.patchInt(start + Integer.BYTES, out.size() - start);
    return out.size() - start;
  }

  static void writeCredit(ByteSink out, int worker, int level, int bytes) {
    out.putInt(CREDIT).putInt(worker).putInt(level).putInt(bytes);
  }

  /** One frame with all that these hold. They must be of one stage and epoch. */
  static byte[] join(List<byte[]> frames) {
    if (frames.size() == 1) {
      return frames.getFirst();
    }
    int bytes = frames.stream().mapToInt(frame -> Integer.BYTES + frame.length).sum();
    ByteBuffer out = ColumnCodec.reader(new byte[bytes - Integer.BYTES]).put(frames.getFirst());
    frames.subList(1, frames.size()).forEach(frame -> out.putInt(NEXT_FRAME).put(frame));
    return out.array();
  }

  /** The rows of all batches in the frame that begins at {@code start}. */
  public static int countRows(byte[] bytes, int start) {
    ByteBuffer in = ColumnCodec.reader(bytes);
    int rows = 0;
    for (int at = start + OPENING_BYTES; at < bytes.length; ) {
      rows += in.getInt(at) < 0 ? 0 : in.getInt(at + 4 * Integer.BYTES);
      at +=
          switch (in.getInt(at)) {
            case CREDIT -> 4 * Integer.BYTES;
            case NEXT_FRAME -> Integer.BYTES + OPENING_BYTES;
            default -> in.getInt(at + Integer.BYTES);
          };
    }
    return rows;
  }

  /**
   * Hands each thing in a frame to the inbox that it is for. A batch is copied, or it would keep
   * the whole frame on the heap.
   */
  public static void deliver(
      byte[] frame, IntFunction<Inbox> byPartition, IntFunction<Inbox> byWorker) {
    ByteBuffer in = ColumnCodec.reader(frame);
    Header header = Header.read(in);
    int hops = in.getInt();
    while (in.hasRemaining()) {
      int start = in.position();
      int partition = in.getInt();
      if (partition == CREDIT) {
        byWorker.apply(in.getInt()).offer(new Credit(header.member(), in.getInt(), in.getInt()));
        continue;
      } else if (partition == NEXT_FRAME) {
        header = Header.read(in);
        hops = in.getInt();
        continue;
      }
      int bytes = in.getInt();
      int channel = in.getInt();
      int generation = in.getInt();
      int rows = in.getInt();
      ByteBuffer columns =
          ColumnCodec.reader(Arrays.copyOfRange(frame, in.position(), start + bytes));
      in.position(start + bytes);
      Inbox inbox = byPartition.apply(partition);
      inbox.noteHops(hops);
      inbox.offer(
          new Batch(
              partition,
              channel,
              generation,
              rows,
              columns,
              header.member(),
              header.worker(),
              bytes));
    }
  }
}
