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
import org.accrete.base.columns.RowBlock;
import org.accrete.base.rows.RowSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB stands at the other end of each file. */
class ParquetTest {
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
    Reading reading = Reading.of(file, "tag:symbol i again", "columns=tag:i:0");
    assertTrue(reading.source().splits() > 3);
    assertEquals(
        IntStream.range(0, 50_000).mapToObj(i -> "s" + i % 3 + "|" + i + "|" + i).toList(),
        reading.rows());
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
        Reading.of(file, "big:unsigned wide tiny:float share:float flag").rows());
    Reading.of(file, "big").fails("big[0]: 18446744073709551615", "Declare the column unsigned");
    Reading.of(file, "tiny:unsigned").fails("-3 does not fit");
    Reading.of(file, "odd:float").fails("9007199254740993 does not fit");
    Reading.of(file, "share").fails("holds float values");
    Reading.of(file, "money").fails("decimals");
    Reading.of(file, "hole").fails("hole[0]: the value is null");
    Reading.of(file, "nan:float").fails("NaN");
    Reading.of(file, "absent").fails("big, wide, tiny");
  }

  @Test
  void othersCanReadWhatIsWritten() throws IOException, SQLException {
    RowBlock block = OutputTest.varied(140_000);
    Path ours =
        OutputTest.write(
            folder.resolve("ours.parquet"), Reading.heading(OutputTest.COLUMNS), Map.of(), block);
    Path theirs = export("FROM '" + ours + "'", "theirs.csv", "FORMAT csv");
    assertEquals(Reading.print(block), Reading.of(theirs, OutputTest.COLUMNS, "format=csv").rows());
  }

  @Test
  void anEmptyRelationIsStillAFile() throws IOException {
    Path file = OutputTest.write(folder.resolve("r.parquet"), Reading.heading("a"), Map.of());
    assertEquals(List.of(), Reading.of(file, "a").rows());
  }

  @Test
  void aTruncatedFileIsRefused() throws IOException, SQLException {
    Path file = parquet("SELECT i FROM range(1000) t(i)");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 500));
    Reading.of(file, "i").fails("r.parquet: cannot read the file as Parquet");
  }

  @Test
  void theReceiversFailureIsNotBlamedOnTheFile() throws SQLException {
    RowSource source = Reading.of(parquet("SELECT 1 AS i"), "i").source();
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
}
