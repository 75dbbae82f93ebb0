package org.accrete.formats;

import static org.accrete.formats.TestInputs.sample;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Parquet as DuckDB and pyarrow write it: with nulls, lists, decimals and partition folders. */
class ParquetTypesTest {
  @TempDir Path folder;

  private Path write(String query, String options) throws SQLException {
    Path file = folder.resolve("r.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, file, options));
    }
    return file;
  }

  @Test
  void nullsAndShortListsAreSkippedOrReplacedAndStillCounted() throws SQLException {
    Path file =
        write(
            "SELECT if(i % 7 = 0, NULL, i) n, if(i % 5 = 0, NULL, range(i, i + i % 4)) list FROM"
                + " range(300000) t(i)",
            "");
    IntPredicate hasElement = i -> i % 5 != 0 && i % 4 >= 2;
    assertEquals(
        IntStream.range(0, 300_000)
            .filter(hasElement.and(i -> i % 7 != 0))
            .mapToObj(i -> i + "|" + i + "|" + (i + 1))
            .toList(),
        TestInputs.of(file, "row n second", "columns=@row:n:list[1]", "nan=skip").rows());
    assertEquals(
        IntStream.range(0, 300_000)
            .mapToObj(i -> (i % 7 == 0 ? -1 : i) + "|" + (hasElement.test(i) ? i + 1 : -1))
            .toList(),
        TestInputs.of(file, "n second", "columns=n:list[1]", "nan=-1").rows());
    TestInputs.of(file, "n", "nan=0.5").fails("null", "'0.5' is not a number");
    TestInputs.of(file, "list").fails("holds lists", "[0]");
    TestInputs.of(file, "n", "columns=n[0]").fails("holds no lists");
  }

  @Test
  void decimalsAreExactIntegersOrTheNearestFloats() throws SQLException {
    Path file =
        write(
            "SELECT -1.1::DECIMAL(4, 1) a, 12::DECIMAL(18, 3) b, -9007199254740993::DECIMAL(38, 0)"
                + " c, 1e30::DECIMAL(38, 0) d, 3::DOUBLE e",
            "");
    assertEquals(
        List.of("-1.1|12|-9007199254740993|3"), TestInputs.of(file, "a:float b c e").rows());
    TestInputs.of(file, "c:float").fails("does not fit");
    TestInputs.of(file, "d").fails("64 bits");
  }

  @Test
  void pyarrowsOwnTypesAreRead() throws URISyntaxException {
    assertEquals(
        List.of("5|2|0.5|b", "18446744073709551615|-1|1.5|-1", "7|6|-2|-1"),
        TestInputs.of(
                sample("arrow_types.parquet"),
                "id:unsigned y:float half:float name:symbol",
                "columns=id:position[1]:half:names[1]",
                "nan=-1")
            .rows());
    TestInputs.of(sample("arrow_types.parquet"), "id").fails("id[1]", "wrap");
  }

  @Test
  void foldersMayGiveBooleans() throws SQLException {
    Path set =
        write("SELECT i id, i = 0 AS central FROM range(2) t(i)", ", PARTITION_BY (central)");
    assertEquals(List.of("1|0", "0|1"), TestInputs.of(set, "id central").rows());
  }

  @Test
  void aColumnInFoldersDoesNotMakeRoomForTheDefault() throws SQLException {
    Path set = write("SELECT 1 a, 2 b, 7 w", ", PARTITION_BY (a)");
    assertEquals(List.of("1|2|7"), TestInputs.of(set, "a b w", "default=1").rows());
  }

  @Test
  void foldersGiveTheColumnsThatTheFilesLack() throws Exception {
    Path set =
        write(
            "SELECT i id, i // 2 AS snapshot, 'a b+/' || i % 2 run FROM range(4) t(i)",
            ", PARTITION_BY (snapshot, run)");
    Files.createFile(set.resolve("_SUCCESS"));
    assertEquals(
        List.of("0|0|a b+/0", "0|1|a b+/1", "1|2|a b+/0", "1|3|a b+/1"),
        TestInputs.of(set, "snapshot id run:symbol").rows());
    TestInputs.of(set, "id run").fails("in its folder for run");
    assertTrue(
        Inspection.of(set, _ -> true)
            .contains(".decl r(id: number, snapshot: number, run: symbol)"));
    Files.createFile(set.resolve("snapshot=0/more.csv"));
    TestInputs.of(set, "id").fails("not an ordinary file");
  }

  private Path part(String name, String query, String... options) throws Exception {
    Path file = folder.resolve("set").resolve(name);
    Files.createDirectories(file.getParent());
    Files.move(write(query, String.join("", options)), file);
    return folder.resolve("set");
  }

  @Test
  void aFoldersExactNameComesBeforeALookalike() throws Exception {
    Path set = part("z=0.5/0.parquet", "SELECT 0.02::DOUBLE \"Z\", 1 id");
    assertEquals(List.of("1|0.5"), TestInputs.of(set, "id z:float").rows());
    assertEquals(List.of("0.02|0.5"), TestInputs.of(set, "Z:float z:float").rows());
  }

  @Test
  void eachFileKeepsItsOwnColumns() throws Exception {
    part("n=1.0/0.parquet", "SELECT 5 id");
    Path set = part("n=2/0.parquet", "SELECT 6 id, 9 n");
    assertEquals(List.of("5|1", "6|9"), TestInputs.of(set, "id n").rows());
  }

  @Test
  void aNullFolderIsAMissingValue() throws Exception {
    part("n=1/0.parquet", "SELECT 5 id");
    Path set = part("n=__HIVE_DEFAULT_PARTITION__/0.parquet", "SELECT 6 id");
    assertEquals(List.of("5|1"), TestInputs.of(set, "id n", "nan=skip").rows());
    assertEquals(List.of("5|1", "6|-1"), TestInputs.of(set, "id n", "nan=-1").rows());
    TestInputs.of(set, "id n").fails("no value of n", "nan=");
  }

  @Test
  void aPartWithNoRowsMayHaveAnyColumns() throws Exception {
    part("0.parquet", "SELECT 0.5::DOUBLE kind WHERE false");
    assertEquals(
        List.of("disc"),
        TestInputs.of(part("1.parquet", "SELECT 'disc' kind"), "kind:symbol").rows());
  }

  @Test
  void linksToFoldersAreFollowed() throws Exception {
    Path set = part("0.parquet", "SELECT 5 id");
    Files.createSymbolicLink(Files.createDirectory(folder.resolve("all")).resolve("n=3"), set);
    Path link = Files.createSymbolicLink(folder.resolve("link"), folder.resolve("all"));
    assertEquals(List.of("5|3"), TestInputs.of(link, "id n").rows());
  }

  @Test
  void timesMustHaveOneUnit() throws Exception {
    part("0.parquet", "SELECT '2020-01-01'::TIMESTAMP t");
    TestInputs.of(part("1.parquet", "SELECT '2020-01-01'::TIMESTAMP_NS t"), "t")
        .fails("nanos here, but in micros");
  }

  @Test
  void aMaskOfOtherValuesThanBooleansIsRefused() throws SQLException {
    TestInputs.of(write("SELECT 5 a, 1 \"a.mask\"", ""), "a").fails("named as a mask");
  }

  /** These are pyarrow's schemas for a column t of durations. */
  @Test
  void durationsMustHaveOneUnit() throws Exception {
    String millis =
        "/////3AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAA"
            + "EAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABgAAAAEAAAAAAAAAAEAAAB0AAAABAAEAAQAAAAAAAAA";
    String seconds =
        "/////3AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAA"
            + "EAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABgAAAAEAAAAAAAAAAEAAAB0AAYACAAGAAYAAAAAAAAA";
    String footer = ", KV_METADATA {'ARROW:schema': '%s'}";
    part("0.parquet", "SELECT 1000::BIGINT t", footer.formatted(millis));
    Path set = part("1.parquet", "SELECT 2::BIGINT t", footer.formatted(seconds));
    TestInputs.of(set, "t").fails("seconds here, but in millis");
  }
}
