package org.accrete.formats.parquet;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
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
 */
record ParquetPages(byte[] bytes, long plainBytes) {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int COMPRESSION_LEVEL = 1;

  static ParquetPages of(RowBlock block, int column) throws IOException {
    boolean symbols = block.types().get(column) == Type.SYMBOL;
    long[] values = block.columns()[column];
    ByteArrayOutputStream pages = new ByteArrayOutputStream();
    ByteSink page = new ByteSink();
    long saved = 0;
    for (int row = 0; row < block.rows(); ) {
      int first = row;
      for (; row < block.rows() && page.size() < PAGE_BYTES; row++) {
        if (symbols) {
          byte[] symbol = block.symbols().bytes(values[row]);
          page.putInt(symbol.length).put(symbol);
        } else {
          page.putLong(values[row]);
        }
      }
      saved += append(page.take(), row - first, pages);
    }
    return new ParquetPages(pages.toByteArray(), pages.size() + saved);
  }

  /** Returns how many bytes compression saved. */
  private static int append(byte[] plain, int count, ByteArrayOutputStream pages)
      throws IOException {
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
