package org.accrete.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.rows.RowSource;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet's {@code DELTA_BYTE_ARRAY}, which DuckDB does not write: a, ab, abc and so on. */
class PrefixedStringsTest {
  private static final Encoding ENCODING = Encoding.DELTA_BYTE_ARRAY;
  private static final int DELTAS_PER_BLOCK = 128;
  private static final int MINIBLOCKS = 4;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void bothVersionsOfPageAreRead(int version) throws IOException {
    assertEquals(List.of("a", "ab", "abc"), file(version, 3, 0).rows());
    file(version, 3, 1).fails("s[3]: the value is null");
  }

  @Test
  void aSmallPageOfHalfATerabyteIsReadABlockAtATime() throws IOException {
    RowSource source = file(1, 1_000_000, 0).source();
    assertThrows(
        CancellationException.class,
        () ->
            source.readAll(_ -> {
              throw new CancellationException("one block is enough");
            }));
  }

  @Test
  void aDamagedLengthIsNotAllocated() throws IOException {
    TestInputs damaged = file(1, 3, 0, Integer.MAX_VALUE);
    damaged.fails("damaged");
  }

  private TestInputs file(int version, int strings, int nulls) throws IOException {
    return file(version, strings, nulls, MINIBLOCKS);
  }

  private TestInputs file(int version, int strings, int nulls, int miniblocks) throws IOException {
    ByteArrayOutputStream levels = new ByteArrayOutputStream();
    varints(levels, 2 * strings, 1);
    if (nulls > 0) {
      varints(levels, 2 * nulls, 0);
    }
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    if (version == 1) {
      plain.writeBytes(new ByteSink().putInt(levels.size()).put(levels.toByteArray()).take());
      levels.reset();
    }
    progression(plain, miniblocks, strings, 0, 1);
    progression(plain, miniblocks, strings, 1, 0);
    for (int row = 0; row < strings; row++) {
      plain.write('a' + row % 26);
    }
    byte[] compressed = Zstd.compress(plain.toByteArray());
    int rows = strings + nulls;
    PageHeader header =
        new PageHeader(
            version == 1 ? PageType.DATA_PAGE : PageType.DATA_PAGE_V2,
            levels.size() + plain.size(),
            levels.size() + compressed.length);
    if (version == 1) {
      header.setData_page_header(new DataPageHeader(rows, ENCODING, Encoding.RLE, Encoding.RLE));
    } else {
      header.setData_page_header_v2(
          new DataPageHeaderV2(rows, nulls, rows, ENCODING, levels.size(), 0));
    }
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    Util.writePageHeader(header, page);
    levels.writeTo(page);
    page.writeBytes(compressed);
    return TestInputs.of(withFooter(page.toByteArray(), rows), "s:symbol");
  }

  private Path withFooter(byte[] page, int rows) throws IOException {
    byte[] magic = "PAR1".getBytes(US_ASCII);
    ColumnMetaData chunk =
        new ColumnMetaData(
            Type.BYTE_ARRAY,
            List.of(ENCODING),
            List.of("s"),
            CompressionCodec.ZSTD,
            rows,
            page.length,
            page.length,
            magic.length);
    List<SchemaElement> schema =
        List.of(
            new SchemaElement("schema").setNum_children(1),
            new SchemaElement("s")
                .setType(Type.BYTE_ARRAY)
                .setRepetition_type(FieldRepetitionType.OPTIONAL));
    RowGroup group =
        new RowGroup(List.of(new ColumnChunk(magic.length).setMeta_data(chunk)), page.length, rows);
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(new FileMetaData(1, schema, rows, List.of(group)), footer);
    ByteSink file = new ByteSink().put(magic).put(page).put(footer.toByteArray());
    return Files.write(folder.resolve("r.parquet"), file.putInt(footer.size()).put(magic).take());
  }

  /** Evenly spaced numbers as {@code DELTA_BINARY_PACKED}, in miniblocks of no bits. */
  private static void progression(
      ByteArrayOutputStream out, int miniblocks, int count, int first, int step) {
    varints(out, DELTAS_PER_BLOCK, miniblocks, count, 2 * first);
    for (int done = 1; done < count; done += DELTAS_PER_BLOCK) {
      varints(out, 2 * step, 0, 0, 0, 0);
    }
  }

  private static void varints(ByteArrayOutputStream out, int... numbers) {
    for (int number : numbers) {
      int rest = number;
      for (; rest > 0x7F; rest >>>= 7) {
        out.write(rest | 0x80);
      }
      out.write(rest);
    }
  }
}
