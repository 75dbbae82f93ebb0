package org.accrete.formats.parquet;

import static org.accrete.formats.parquet.ParquetFooter.require;

import dev.hardwood.internal.encoding.ByteStreamSplitDecoder;
import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.encoding.PlainDecoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.encoding.ValueDecoder;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.zip.CRC32;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;

/**
 * A page's values, decompressed. The library's own page readers allocate whatever the lengths in a
 * page say. Here nothing is allocated but what {@link PageExtent} counts.
 *
 * @param count how many values it has. A null is an entry of the page, but has no value.
 * @param definitions each entry's definition level; perhaps none if the page has no nulls or lists
 * @param repetitions each entry's repetition level, which is 0 where a row begins; none without
 *     lists
 */
@SuppressWarnings("ArrayRecordComponent")
record PageBody(
    ByteBuffer values, int count, Encoding encoding, int[] definitions, int[] repetitions) {
  /** Writers use 128 to 2,048. */
  private static final int MOST_BLOCK_VALUES = 1 << 20;

  /** A page's strings, which are asked for in order, each once. */
  interface Strings {
    byte[] next() throws IOException;
  }

  static PageBody read(
      FileChannel file,
      PageExtent page,
      ColumnSchema column,
      CompressionCodec codec,
      PageBuffers buffers)
      throws IOException {
    PageHeader header = page.header();
    int bodyBytes = header.getCompressed_page_size();
    ByteBuffer body = ParquetFooter.fill(buffers.packed(bodyBytes), file, page.end() - bodyBytes);
    if (header.isSetCrc()) {
      CRC32 checksum = new CRC32();
      checksum.update(body.duplicate());
      require(
          header.getCrc() == (int) checksum.getValue(),
          "the page at byte " + page.offset() + " fails its checksum");
    }
    int presentLevel = page.dictionary() ? 0 : column.maxDefinitionLevel();
    int listDepth = page.dictionary() ? 0 : column.maxRepetitionLevel();
    ByteBuffer repeats;
    ByteBuffer levels;
    ByteBuffer values;
    if (page.hasPlainLevels()) {
      DataPageHeaderV2 layout = header.getData_page_header_v2();
      repeats = take(body, layout.getRepetition_levels_byte_length());
      levels = take(body, layout.getDefinition_levels_byte_length());
      values =
          (layout.isSetIs_compressed() && !layout.isIs_compressed()) || !body.hasRemaining()
              ? body
              : PageCompression.undo(
                  codec, body, buffers.plain(page.plainBytes() - body.position()));
    } else {
      values = PageCompression.undo(codec, body, buffers.plain(page.plainBytes()));
      repeats = take(values, listDepth > 0 ? values.order(ByteOrder.LITTLE_ENDIAN).getInt() : 0);
      levels = take(values, presentLevel > 0 ? values.order(ByteOrder.LITTLE_ENDIAN).getInt() : 0);
    }
    int[] definitions =
        listDepth == 0 && presentLevel == 1 && isRunOfOnes(levels.slice(), page.values())
            ? new int[0]
            : levels(levels, page.values(), presentLevel);
    int present = page.values();
    for (int level : definitions) {
      present -= level == presentLevel ? 0 : 1;
    }
    return new PageBody(
        values.order(ByteOrder.LITTLE_ENDIAN),
        present,
        page.encoding(),
        definitions,
        levels(repeats, page.values(), listDepth));
  }

  /** Whether the values are positions in the column's dictionary. */
  boolean refersToDictionary() {
    return encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
  }

  int[] positions() throws IOException {
    int bits = values.get();
    require(bits >= 0 && bits <= Integer.SIZE, "a page is damaged");
    return runs(values, bits, count);
  }

  /** For a page that {@linkplain PageExtent#holdsWords holds words}. Uses the array if it can. */
  long[] words(long[] spare) {
    long[] words = spare.length < count ? new long[count] : spare;
    values.asLongBuffer().get(words, 0, count);
    return words;
  }

  /** Floats are given as a double's bits. A narrow integer gets its sign, and then the mask. */
  long[] numbers(PhysicalType type, long mask) throws IOException {
    long[] wide = new long[count];
    if (type == PhysicalType.BOOLEAN && encoding == Encoding.RLE) {
      int[] flags = runs(take(values, values.getInt()), 1, count);
      Arrays.setAll(wide, at -> flags[at]);
    } else if (type == PhysicalType.BOOLEAN) {
      boolean[] flags = new boolean[count];
      decoder(type).readBooleans(flags, null, 0);
      Arrays.setAll(wide, at -> flags[at] ? 1 : 0);
    } else if (type != PhysicalType.INT64 && type != PhysicalType.DOUBLE) {
      int[] narrow = new int[count];
      decoder(PhysicalType.INT32).readInts(narrow, null, 0);
      for (int at = 0; at < count; at++) {
        wide[at] =
            type == PhysicalType.FLOAT
                ? Double.doubleToRawLongBits(Float.intBitsToFloat(narrow[at]))
                : narrow[at] & mask;
      }
    } else if (encoding == Encoding.PLAIN) {
      return words(wide);
    } else {
      decoder(PhysicalType.INT64).readLongs(wide, null, 0);
    }
    return wide;
  }

  /** Strings that share prefixes can be far larger than their page, so all are made one by one. */
  Strings strings(ColumnSchema column) throws IOException {
    boolean isFixed = column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY;
    return switch (encoding) {
      case PLAIN -> () -> next(isFixed ? column.typeLength() : values.getInt());
      case DELTA_LENGTH_BYTE_ARRAY -> {
        PrimitiveIterator.OfInt lengths = deltas();
        yield () -> next(lengths.nextInt());
      }
      case DELTA_BYTE_ARRAY -> withPrefixes(deltas(), deltas());
      default -> throw unknownEncoding();
    };
  }

  private Strings withPrefixes(PrimitiveIterator.OfInt prefixes, PrimitiveIterator.OfInt suffixes) {
    return new Strings() {
      private byte[] last = {};

      @Override
      public byte[] next() throws IOException {
        int prefix = prefixes.nextInt();
        require(prefix >= 0 && prefix <= last.length, "a page is damaged");
        ByteBuffer suffix = take(values, suffixes.nextInt());
        last = Arrays.copyOf(last, prefix + suffix.remaining());
        suffix.get(last, prefix, suffix.remaining());
        return last;
      }
    };
  }

  private byte[] next(int length) throws IOException {
    ByteBuffer string = take(values, length);
    byte[] bytes = new byte[length];
    string.get(bytes);
    return bytes;
  }

  private ValueDecoder decoder(PhysicalType type) throws IOException {
    return switch (encoding) {
      case PLAIN -> new PlainDecoder(values.array(), values.position(), type, null);
      case BYTE_STREAM_SPLIT ->
          new ByteStreamSplitDecoder(values.array(), values.position(), count, type, null);
      case DELTA_BINARY_PACKED -> deltaDecoder();
      default -> throw unknownEncoding();
    };
  }

  private PrimitiveIterator.OfInt deltas() throws IOException {
    DeltaBinaryPackedDecoder decoder = deltaDecoder();
    int[] numbers = new int[count];
    decoder.readInts(numbers, null, 0);
    values.position(decoder.getPos());
    return Arrays.stream(numbers).iterator();
  }

  /** The decoder allocates by the number of values in a block, and of its miniblocks. */
  private DeltaBinaryPackedDecoder deltaDecoder() throws IOException {
    ByteBuffer header = values.slice();
    long blockValues = varint(header);
    long miniblocks = varint(header);
    require(
        blockValues <= MOST_BLOCK_VALUES && miniblocks > 0 && miniblocks <= blockValues / Byte.SIZE,
        "a page is damaged");
    return new DeltaBinaryPackedDecoder(values.array(), values.position());
  }

  private static long varint(ByteBuffer bytes) throws IOException {
    long value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = bytes.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IOException("a page is damaged");
  }

  /** Most writers mark every column as optional, and then say in one run that no value is null. */
  private static boolean isRunOfOnes(ByteBuffer encoded, int count) throws IOException {
    return encoded.remaining() > 1 && varint(encoded) == 2L * count && encoded.get() == 1;
  }

  private static int[] levels(ByteBuffer encoded, int count, int greatest) throws IOException {
    return greatest == 0
        ? new int[0]
        : runs(encoded, Integer.SIZE - Integer.numberOfLeadingZeros(greatest), count);
  }

  /** Parquet's mixture of runs and packed bits. */
  private static int[] runs(ByteBuffer encoded, int bits, int count) throws IOException {
    require(bits == 0 || encoded.hasRemaining(), "a page is cut short");
    int[] numbers = new int[count];
    new RleBitPackingHybridDecoder(
            encoded.array(), encoded.arrayOffset() + encoded.position(), encoded.remaining(), bits)
        .readInts(numbers, 0, count);
    return numbers;
  }

  private static ByteBuffer take(ByteBuffer from, int count) throws IOException {
    require(count >= 0 && count <= from.remaining(), "a page is cut short or damaged");
    ByteBuffer taken = from.slice(from.position(), count);
    from.position(from.position() + count);
    return taken;
  }

  private IOException unknownEncoding() {
    return new IOException("the encoding " + encoding + " is not supported for this type");
  }
}
