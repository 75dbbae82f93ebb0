package org.accrete.formats.hdf5;

import io.jhdf.exceptions.HdfException;
import io.jhdf.filter.FilterManager;
import io.jhdf.object.message.FilterPipelineMessage.FilterInfo;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.accrete.formats.common.Lz4;

/** Undoes one filter, in bounded memory: jHDF would allocate whatever a damaged chunk asks for. */
final class ChunkFilters {
  private static final int DEFLATE = 1;
  private static final int N_BIT = 5;
  private static final int SCALE_OFFSET = 6;
  private static final int LZF = 32000;
  private static final int LZ4 = 32004;
  private static final int BIT_SHUFFLE = 32008;

  private ChunkFilters() {}

  static byte[] undo(FilterInfo filter, byte[] packed, int mostBytes) {
    int[] settings = filter.getData();
    // These two say how many elements a chunk has, and how large each is.
    if ((filter.getId() == N_BIT || filter.getId() == SCALE_OFFSET)
        && settings.length > 4
        && (long) settings[2] * settings[4] > mostBytes) {
      throw tooLong();
    }
    return switch (filter.getId()) {
      case DEFLATE -> inflate(packed, mostBytes);
      case LZF -> expandLzf(packed, mostBytes);
      case LZ4 -> expandLz4(ByteBuffer.wrap(packed), mostBytes);
      case BIT_SHUFFLE -> BitShuffle.undo(packed, settings, mostBytes);
      default -> FilterManager.getPipeline(List.of(filter)).decode(packed);
    };
  }

  /** Makes room for a chunk that begins with its size. */
  static byte[] roomFor(ByteBuffer packed, int mostBytes) {
    long bytes = packed.getLong();
    if (Long.compareUnsigned(bytes, mostBytes) > 0) {
      throw tooLong();
    }
    return new byte[(int) bytes];
  }

  /** Each block follows its length, and is stored as it is if that is no longer. */
  private static byte[] expandLz4(ByteBuffer packed, int mostBytes) {
    byte[] bytes = roomFor(packed, mostBytes);
    int blockBytes = packed.getInt();
    for (int done = 0; done < bytes.length; ) {
      int count = Math.min(blockBytes, bytes.length - done);
      int length = packed.getInt();
      if (length == count) {
        packed.get(bytes, done, count);
      } else {
        Lz4.expand(packed, length, bytes, done, count);
      }
      done += count;
    }
    return bytes;
  }

  private static byte[] inflate(byte[] packed, int mostBytes) {
    try (Inflater inflater = new Inflater()) {
      inflater.setInput(packed);
      byte[] bytes = new byte[mostBytes];
      int length = inflater.inflate(bytes);
      if (!inflater.finished()) {
        throw tooLong();
      }
      return Arrays.copyOf(bytes, length);
    } catch (DataFormatException e) {
      throw new HdfException(e.getMessage());
    }
  }

  /** jHDF's version takes LZF for the first filter, whose input is as long as the chunk. */
  private static byte[] expandLzf(byte[] packed, int mostBytes) {
    ByteBuffer in = ByteBuffer.wrap(packed);
    byte[] bytes = new byte[mostBytes];
    int length = 0;
    while (in.hasRemaining()) {
      int control = Byte.toUnsignedInt(in.get());
      int run = control >> 5;
      if (run == 0) {
        in.get(bytes, length, control + 1);
        length += control + 1;
      } else {
        run += 2 + (run == 7 ? Byte.toUnsignedInt(in.get()) : 0);
        int distance = ((control & 31) << 8) + Byte.toUnsignedInt(in.get()) + 1;
        for (int end = length + run; length < end; length++) {
          bytes[length] = bytes[length - distance];
        }
      }
    }
    return Arrays.copyOf(bytes, length);
  }

  private static HdfException tooLong() {
    return new HdfException("it does not end where it should");
  }
}
