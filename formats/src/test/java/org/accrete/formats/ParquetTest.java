package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.ReaderGuard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB stands at the other end of each file. */
class ParquetTest {
  static final String ENCODINGS =
      "delta split:float plain:symbol lengths:symbol prefixes:symbol listed:symbol snappy:symbol"
          + " flag";

  @TempDir Path folder;

  private Path export(String query, String name, String settings) throws SQLException {
    Path file = folder.resolve(name);
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute("COPY (" + query + ") TO '" + file + "' (" + settings + ")");
    }
    return file;
  }

  private Path parquet(String query) throws SQLException {
    return export(query, "r.parquet", "FORMAT parquet");
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4"})
  void readsEveryRowGroupOnce(String compression) throws SQLException {
    Path file =
        export(
            "SELECT i, 's' || i % 3 AS tag, [i] AS unread FROM range(50000) t(i)",
            "r.parquet", "FORMAT parquet, ROW_GROUP_SIZE 4096, COMPRESSION " + compression);
    TestInputs testInputs = TestInputs.of(file, "tag:symbol i again", "columns=tag:i:0");
    assertTrue(testInputs.source().splits() > 3);
    assertEquals(
        IntStream.range(0, 50_000).mapToObj(i -> "s" + i % 3 + "|" + i + "|" + i).toList(),
        testInputs.rows());
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1", "v2"})
  void readsEachEncodingAndNestedOrDottedColumns(String version) throws SQLException {
    Path file =
        export(
            "SELECT {'id': i} AS s, i + 0.5::DOUBLE AS \"Pos.x\", 't' || i AS tag, i % 2 = 1 AS"
                + " odd, (i % 5)::INT AS few FROM range(20000) t(i)",
            "r.parquet", "FORMAT parquet, COMPRESSION zstd, PARQUET_VERSION " + version);
    assertEquals(
        IntStream.range(0, 20_000)
            .mapToObj(i -> i + "|" + i + ".5|t" + i + "|" + i % 2 + "|" + i % 5)
            .toList(),
        TestInputs.of(file, "id x:float tag:symbol odd few", "columns=s.id:Pos.x:tag:odd:few")
            .rows());
  }

  @Test
  void widensButNeverRoundsOrWraps() throws SQLException {
    Path file =
        parquet(
            "SELECT 18446744073709551615::UBIGINT big, 4294967295::UINTEGER wide, (-3)::TINYINT"
                + " tiny, 0.25::FLOAT share, true flag, 9007199254740993 odd, 1.5::DECIMAL(4,1)"
                + " money, NULL::BIGINT hole, 'nan'::DOUBLE nan");
    assertEquals(
        List.of("18446744073709551615|4294967295|-3|0.25|1"),
        TestInputs.of(file, "big:unsigned wide tiny:float share:float flag").rows());
    TestInputs.of(file, "big").fails("big[0]: 18446744073709551615", "Declare the column unsigned");
    TestInputs.of(file, "tiny:unsigned").fails("-3 does not fit");
    TestInputs.of(file, "odd:float").fails("9007199254740993 does not fit");
    TestInputs.of(file, "share").fails("0.25 does not fit");
    TestInputs.of(file, "money").fails("is not an integer");
    TestInputs.of(file, "hole").fails("hole[0]: the value is null");
    TestInputs.of(file, "nan:float").fails("NaN");
    TestInputs.of(file, "absent").fails("big, wide, tiny");
  }

  @Test
  void othersCanReadWhatIsWritten() throws IOException, SQLException {
    RowBlock block = OutputTest.varied(140_000);
    Path ours =
        OutputTest.write(
            folder.resolve("ours.parquet"), TestInputs.schema(OutputTest.COLUMNS), Map.of(), block);
    Path theirs = export("FROM '" + ours + "'", "theirs.csv", "FORMAT csv");
    assertEquals(
        TestInputs.print(block), TestInputs.of(theirs, OutputTest.COLUMNS, "format=csv").rows());
  }

  @Test
  void aSplitSaysWhatThePagesOfAllItsColumnsNeed() throws SQLException {
    Path file = parquet("SELECT i a, i b, i c, i d FROM range(100000) t(i)");
    long one = TestInputs.of(file, "a").source().heapBytes(0);
    long four = TestInputs.of(file, "a b c d n", "columns=a:b:c:d:@row").source().heapBytes(0);
    assertTrue(one >= 100_000 * Long.BYTES);
    assertTrue(four >= one + 3 * 100_000 * Long.BYTES);
  }

  @Test
  void aLackOfHeapIsNotCalledDamage() throws SQLException {
    ReaderGuard guard = new ReaderGuard(parquet("SELECT 1"), "Parquet", "It is damaged.");
    InputError error =
        assertThrows(
            InputError.class,
            () ->
                guard.call(
                    "the file",
                    () -> {
                      throw new IOException(new OutOfMemoryError());
                    }));
    assertTrue(error.remedy().contains("more --memory"), error::getMessage);
  }

  @Test
  void anEmptyRelationIsStillAFile() throws IOException {
    Path file = OutputTest.write(folder.resolve("r.parquet"), TestInputs.schema("a"), Map.of());
    assertEquals(List.of(), TestInputs.of(file, "a").rows());
  }

  @Test
  void aTruncatedFileIsRefused() throws IOException, SQLException {
    Path file = parquet("SELECT i FROM range(1000) t(i)");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 500));
    TestInputs.of(file, "i").fails("r.parquet: cannot read the file as Parquet");
  }

  @Test
  void theReceiversFailureIsNotBlamedOnTheFile() throws SQLException {
    RowSource source = TestInputs.of(parquet("SELECT 1 AS i"), "i").source();
    RuntimeException full = new IllegalStateException("the disk is full");
    assertSame(
        full,
        assertThrows(
            RuntimeException.class,
            () ->
                source.readAll(_ -> {
                  throw full;
                })));
  }

  @Test
  void readsHadoopsLz4InSmallAndLargePages() throws Exception {
    Path file = TestInputs.sample("hadoop_lz4.parquet");
    assertEquals(
        IntStream.range(0, 100).mapToObj(i -> "" + i).toList(), TestInputs.of(file, "id").rows());
    List<String> texts =
        IntStream.range(0, 100).mapToObj(i -> (i % 50 + ",").repeat(5000)).toList();
    assertEquals(texts, TestInputs.of(file, "long:symbol").rows());
    assertEquals(texts, TestInputs.of(file, "listed:symbol").rows());
  }

  @Test
  void readsTheEncodingsThatOnlyArrowWrites() throws Exception {
    assertEquals(
        IntStream.range(-20, 20)
            .mapToObj(i -> i + "|" + i + ("|halo" + i).repeat(5) + "|" + (i & 1))
            .toList(),
        TestInputs.of(TestInputs.sample("encodings.parquet"), ENCODINGS).rows());
  }

  @Test
  void namesThatDifferInCaseDoNotShareAColumn() throws SQLException {
    TestInputs.of(parquet("SELECT 1 AS Z"), "z Z").fails("both z and Z");
  }
}
