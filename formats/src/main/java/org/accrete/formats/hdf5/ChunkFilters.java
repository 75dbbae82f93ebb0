package org.accrete.formats.hdf5;

import io.jhdf.exceptions.HdfException;
import io.jhdf.filter.BitShuffleFilter;
import io.jhdf.filter.FilterManager;
import io.jhdf.object.message.FilterPipelineMessage.FilterInfo;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Undoes one filter, in bounded memory: jHDF would allocate whatever a damaged chunk asks for. */
final class ChunkFilters {
  private static final int DEFLATE = 1;
  private static final int LZF = 32000;
  private static final int LZ4 = 32004;
  private static final int BIT_SHUFFLE = 32008;

  private ChunkFilters() {}

  static byte[] undo(FilterInfo filter, byte[] packed, int mostBytes) {
    int[] settings = filter.getData();
    boolean beginsWithSize =
        filter.getId() == LZ4
            || (filter.getId() == BIT_SHUFFLE
                && settings.length > 4
                && settings[4] != BitShuffleFilter.NO_COMPRESSION);
    if (beginsWithSize && Long.compareUnsigned(ByteBuffer.wrap(packed).getLong(), mostBytes) > 0) {
      throw tooLong();
    }
    return switch (filter.getId()) {
      case DEFLATE -> inflate(packed, mostBytes);
      case LZF -> expandLzf(packed, mostBytes);
      default -> FilterManager.getPipeline(List.of(filter)).decode(packed);
    };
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
