package org.accrete.formats.parquet;

import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.encoding.DeltaByteArrayDecoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;

/**
 * A page in the encoding {@code DELTA_BYTE_ARRAY}, where each string shares a prefix with the one
 * before. Together they can be any number of times larger than the page, so they are made one by
 * one.
 *
 * @param firstNull if there is one, {@code strings} must not be read
 */
record PrefixedStrings(DeltaByteArrayDecoder strings, OptionalInt firstNull) {
  /**
   * @param body what follows the page's header
   * @param presentLevel the definition level of a value that is not null
   */
  static PrefixedStrings of(
      PageExtent page, ByteBuffer body, Decompressor decompressor, int presentLevel)
      throws IOException {
    PageHeader header = page.header();
    CRC32 checksum = new CRC32();
    checksum.update(body.duplicate());
    ParquetFooter.require(
        !header.isSetCrc() || header.getCrc() == (int) checksum.getValue(),
        "the page at byte " + page.offset() + " fails its checksum");

    byte[] levels;
    ByteBuffer values;
    if (header.isSetData_page_header_v2()) {
      DataPageHeaderV2 layout = header.getData_page_header_v2();
      take(body, layout.getRepetition_levels_byte_length());
      levels = take(body, layout.getDefinition_levels_byte_length());
      values =
          layout.isSetIs_compressed() && !layout.isIs_compressed()
              ? body
              : decompress(body, page.plainBytes() - body.position(), decompressor);
    } else {
      values = decompress(body, page.plainBytes(), decompressor);
      levels = take(values, presentLevel > 0 ? values.order(ByteOrder.LITTLE_ENDIAN).getInt() : 0);
    }
    OptionalInt firstNull = firstNull(levels, page.values(), presentLevel);
    DeltaByteArrayDecoder strings = new DeltaByteArrayDecoder(take(values, values.remaining()), 0);
    strings.initialize(firstNull.isEmpty() ? page.values() : 0);
    return new PrefixedStrings(strings, firstNull);
  }

  private static OptionalInt firstNull(byte[] encoded, int count, int presentLevel) {
    if (presentLevel == 0) {
      return OptionalInt.empty();
    }
    int[] levels = new int[count];
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(presentLevel);
    new RleBitPackingHybridDecoder(encoded, 0, encoded.length, bits).readInts(levels, 0, count);
    return IntStream.range(0, count).filter(row -> levels[row] != presentLevel).findFirst();
  }

  private static ByteBuffer decompress(ByteBuffer bytes, int plainBytes, Decompressor decompressor)
      throws IOException {
    return ByteBuffer.wrap(decompressor.decompress(bytes.slice(), plainBytes), 0, plainBytes);
  }

  private static byte[] take(ByteBuffer from, int count) throws IOException {
    ParquetFooter.require(count >= 0 && count <= from.remaining(), "a page is cut short");
    byte[] bytes = new byte[count];
    from.get(bytes);
    return bytes;
  }
}
