package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.RowEncoder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputTest {
  static final String COLUMNS = "a b:unsigned c:float d:symbol";

  @TempDir Path folder;

  /** Values of every length, beginning with the extremes. */
  static RowBlock varied(int rows) {
    Random random = new Random(rows);
    SymbolDictionary symbols = new SymbolDictionary();
    long[] extremes = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE, 100_000_000, 10_000_000_000_000_000L};
    long[][] columns = new long[4][rows];
    for (int row = 0; row < rows; row++) {
      long integer =
          row < extremes.length ? extremes[row] : random.nextLong() >> random.nextInt(64);
      columns[0][row] = integer;
      columns[1][row] = integer;
      columns[2][row] =
          Double.doubleToRawLongBits(Math.scalb(random.nextGaussian(), row % 200 - 100));
      columns[3][row] = symbols.intern("ω \"" + row % 100 + "\", and so on");
    }
    return new RowBlock(TestInputs.schema(COLUMNS).types(), columns, rows, symbols);
  }

  static Path write(
      Path file, RelationSchema schema, Map<String, String> options, RowBlock... blocks)
      throws IOException {
    try (RowWriter writer = OutputFiles.create(file, schema, options)) {
      for (RowBlock block : blocks) {
        writer.write(block);
      }
      writer.commit();
    }
    return file;
  }

  private static RowEncoder finishingWith(Closeable action) {
    return new RowEncoder() {
      @Override
      public void write(RowBlock block) {}

      @Override
      public void finish() throws IOException {
        action.close();
      }
    };
  }

  @Test
  void noFileIsReplacedIfTheDiskFillsAsAnotherIsFinished() throws IOException {
    RowEncoder filling =
        finishingWith(() -> {
          throw new IOException("No space left on device");
        });
    Path old = Files.writeString(folder.resolve("a.csv"), "old\n");
    try (RowWriter first = OutputFiles.create(old, TestInputs.schema(COLUMNS), Map.of());
        RowWriter second = new RowWriter(folder.resolve("b.parquet"), _ -> filling)) {
      assertThrows(IOException.class, () -> RowWriter.commitAll(List.of(first, second)));
    }
    assertEquals("old\n", Files.readString(old));
  }

  @Test
  void aCommitThatStopsHalfwayLeavesNoOldFileBesideANewOne() throws IOException {
    Path a = Files.writeString(folder.resolve("a.csv"), "old\n");
    Path b = Files.writeString(folder.resolve("b.csv"), "old\n");
    try (RowWriter first = OutputFiles.create(a, TestInputs.schema(COLUMNS), Map.of());
        RowWriter second = OutputFiles.create(b, TestInputs.schema(COLUMNS), Map.of());
        RowWriter third = new RowWriter(folder.resolve("c"), _ -> finishingWith(second::discard))) {
      assertThrows(IOException.class, () -> RowWriter.commitAll(List.of(first, second, third)));
    }
    assertEquals("", Files.readString(a));
    assertFalse(Files.exists(b));
  }

  @ParameterizedTest
  @CsvSource({
    "r.csv, headers=false",
    "r.csv, headers=true",
    "r.csv, delimiter=;",
    "r.csv, rfc4180=true",
    "r.csv, format=csv",
    "r.csv.gz, format=csv",
    "r.parquet, format=parquet"
  })
  void whatIsWrittenReadsBackTheSame(String name, String option) throws IOException {
    RowBlock[] blocks = {varied(20_000), varied(0), varied(7)};
    Path file =
        write(folder.resolve(name), TestInputs.schema(COLUMNS), TestInputs.options(option), blocks);
    assertEquals(
        Stream.of(blocks).flatMap(block -> TestInputs.print(block).stream()).toList(),
        TestInputs.of(file, COLUMNS, option).rows());
  }

  @Test
  void writesAsSouffleDoes() throws IOException {
    RelationSchema pairs = TestInputs.schema("a b");
    RowBlock two =
        new RowBlock(pairs.types(), new long[][] {{1, -20}, {0, 300}}, 2, new SymbolDictionary());
    Path file = folder.resolve("r.csv");
    assertEquals("1\t0\n-20\t300\n", Files.readString(write(file, pairs, Map.of(), two)));
    RowBlock truth = new RowBlock(List.of(), new long[0][], 1, new SymbolDictionary());
    assertEquals("()\n", Files.readString(write(file, TestInputs.schema(""), Map.of(), truth)));
  }

  @Test
  void anUncommittedFileNeverAppears() throws IOException {
    Path file = folder.resolve("r.csv");
    try (RowWriter writer = OutputFiles.create(file, TestInputs.schema(COLUMNS), Map.of())) {
      writer.write(varied(10));
      assertFalse(Files.exists(file));
    }
    try (Stream<Path> left = Files.list(folder)) {
      assertEquals(List.of(), left.toList());
    }
  }

  @Test
  void aSymbolReadsBackOrIsNotWritten() throws IOException {
    for (String symbol : List.of("a", "a b", "", "#1", "\ufeffa", "\"")) {
      assertEquals(
          List.of(symbol + "|" + symbol), readBack(symbol, "delimiter=whitespace", "rfc4180=true"));
    }
    assertThrows(IOException.class, () -> readBack("\ufeffa"));
    assertThrows(IOException.class, () -> readBack("\ufeffa", "headers=true"));
    assertThrows(IOException.class, () -> readBack("#1", "format=csv", "rfc4180=false"));
    assertThrows(IOException.class, () -> readBack("a:", "delimiter=::"));
    assertThrows(IOException.class, () -> readBack("", "delimiter=whitespace"));
  }

  @Test
  void aNulIsWrittenOnlyWhereItReadsBack() throws IOException {
    assertEquals(List.of("ab\0c|ab\0c"), readBack("ab\0c"));
    for (String symbol : List.of("\0abcd", "abcd\0")) {
      assertThrows(IOException.class, () -> readBack(symbol));
      assertEquals(List.of(symbol + "|" + symbol), readBack(symbol, "format=csv"));
    }
    assertThrows(IOException.class, () -> readBack("abcd\0\0e", "format=csv"));
  }

  @Test
  void anUnquotedValueNeverSplitsItsRow() throws IOException {
    for (String symbol : List.of("a\tb", "a\nb", "a\r", "a\rb")) {
      assertThrows(IOException.class, () -> readBack(symbol));
      assertThrows(IOException.class, () -> readBack(symbol, "delimiter=whitespace"));
      assertEquals(List.of(symbol + "|" + symbol), readBack(symbol, "format=csv"));
    }
    assertThrows(IOException.class, () -> readBack("a b", "delimiter=whitespace"));
    assertThrows(IOException.class, () -> readBack("a::b", "delimiter=::"));
    assertThrows(IOException.class, () -> readBack("a\0b\0"));
    assertEquals(List.of("a:b\tc|a:b\tc"), readBack("a:b\tc", "delimiter=::"));
    Map<String, String> dashes = Map.of("delimiter", "-");
    assertThrows(
        IOException.class,
        () -> write(folder.resolve("r.csv"), TestInputs.schema(COLUMNS), dashes, varied(2)));
  }

  @Test
  void parquetCallsAColumnAStringOnlyIfItIsUtf8() throws IOException {
    SymbolDictionary symbols = new SymbolDictionary();
    long[] text = {symbols.intern("ω")};
    long[] binary = {symbols.intern(new byte[] {'a', (byte) 0xE9})};
    RelationSchema schema = TestInputs.schema("a:symbol b:symbol");
    RowBlock sound = new RowBlock(schema.types(), new long[][] {text, text}, 1, symbols);
    RowBlock mixed = new RowBlock(schema.types(), new long[][] {text, binary}, 1, symbols);
    Path file = write(folder.resolve("r.parquet"), schema, Map.of(), sound, mixed, sound);
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    int length = bytes.getInt(bytes.limit() - 8);
    List<SchemaElement> columns =
        Util.readFileMetaData(
                new ByteArrayInputStream(bytes.array(), bytes.limit() - 8 - length, length))
            .getSchema();
    assertEquals(ConvertedType.UTF8, columns.get(1).getConverted_type());
    assertFalse(columns.get(2).isSetConverted_type() || columns.get(2).isSetLogicalType());
    assertEquals(3, TestInputs.of(file, "a:symbol b:symbol").rows().size());
  }

  @Test
  void aFileIsOnDiskBeforeItHasItsName() throws IOException {
    Path events = folder.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      readBack("a");
      recording.dump(events);
    }
    List<String> forced =
        RecordingFile.readAllEvents(events).stream()
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> String.valueOf(event.getString("path")))
            .filter(path -> path.startsWith(folder.toString()))
            .map(path -> path.endsWith(".draft") ? "draft" : "folder")
            .toList();
    assertEquals(List.of("draft", "folder"), forced);
  }

  /** Writes and reads a row that has the symbol twice. */
  private List<String> readBack(String symbol, String... options) throws IOException {
    String columns = "a:symbol b:symbol";
    SymbolDictionary symbols = new SymbolDictionary();
    long[] value = {symbols.intern(symbol)};
    RelationSchema schema = TestInputs.schema(columns);
    RowBlock row = new RowBlock(schema.types(), new long[][] {value, value}, 1, symbols);
    Path file = write(folder.resolve("r.csv"), schema, TestInputs.options(options), row);
    return TestInputs.of(file, columns, options).rows();
  }
}
