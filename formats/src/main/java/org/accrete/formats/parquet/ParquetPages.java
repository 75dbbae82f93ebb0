package org.accrete.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/**
 * One column of one block as checksummed, compressed pages of plain values.
 *
 * @param plainBytes their size before compression
 * @param isBinary whether they hold a symbol that is not UTF-8
 */
record ParquetPages(byte[] bytes, long plainBytes, boolean isBinary) {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int COMPRESSION_LEVEL = 1;

  static ParquetPages of(RowBlock block, int column) throws IOException {
    boolean symbols = block.types().get(column) == Type.SYMBOL;
    long[] values = block.columns()[column];
    ByteArrayOutputStream pages = new ByteArrayOutputStream();
    ByteSink page = new ByteSink();
    long saved = 0;
    boolean isBinary = false;
    for (int row = 0; row < block.rows(); ) {
      int first = row;
      if (!symbols) {
        row = Math.min(block.rows(), first + PAGE_BYTES / Long.BYTES);
        ByteBuffer numbers =
            ByteBuffer.allocate((row - first) * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        numbers.asLongBuffer().put(values, first, row - first);
        saved += append(numbers.array(), row - first, pages);
        continue;
      }
      for (; row < block.rows() && page.size() < PAGE_BYTES; row++) {
        byte[] symbol = block.symbols().bytes(values[row]);
        page.putInt(symbol.length).put(symbol);
        isBinary = isBinary || !isUtf8(symbol);
      }
      saved += append(page.take(), row - first, pages);
    }
    return new ParquetPages(pages.toByteArray(), pages.size() + saved, isBinary);
  }

  /** Decoding replaces each byte that is not UTF-8, so only UTF-8 comes back the same. */
  private static boolean isUtf8(byte[] symbol) {
    for (byte next : symbol) {
      if (next < 0) {
        return Arrays.equals(symbol, new String(symbol, UTF_8).getBytes(UTF_8));
      }
    }
    return true;
  }

  /** Returns how many bytes compression saved. */
  private static int append(byte[] plain, int count, ByteArrayOutputStream pages)
      throws IOException {
    NativeCodec.ZSTANDARD.load();
    byte[] compressed = Zstd.compress(plain, COMPRESSION_LEVEL);
    CRC32 checksum = new CRC32();
    checksum.update(compressed);
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, plain.length, compressed.length)
            .setCrc((int) checksum.getValue())
            .setData_page_header(
                new DataPageHeader(count, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
        pages);
    pages.write(compressed);
    return plain.length - compressed.length;
  }
}
