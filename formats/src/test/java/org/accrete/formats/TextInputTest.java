package org.accrete.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.frequency;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextInputTest {
  @TempDir Path folder;

  private TestInputs text(String content, String columns, String... options) throws IOException {
    return TestInputs.of(Files.writeString(folder.resolve("r.facts"), content), columns, options);
  }

  @Test
  void readsEveryTypeToItsExtremes() throws IOException {
    String content =
        """
        -9223372036854775808\t18446744073709551615\t-0.0\t a "b" \r
        9223372036854775807\t0\t1e-320\t

         +7 \t0x10\t-inf\tω\
        """;
    assertEquals(
        List.of(
            "-9223372036854775808|18446744073709551615|-0| a \"b\" ",
            "9223372036854775807|0|" + Values.print(Type.FLOAT, 2024, new SymbolDictionary()) + "|",
            "7|16|-inf|ω"),
        text(content, "a b:unsigned c:float d:symbol").rows());
  }

  @Test
  void theQuickNumberReaderAgreesWithThePlainOne() throws IOException {
    Random random = new Random(1);
    StringBuilder content = new StringBuilder();
    List<String> expected = new ArrayList<>();
    for (int row = 0; row < 50_000; row++) {
      long signed = random.nextLong() >> random.nextInt(64);
      String unsigned = Long.toUnsignedString(random.nextLong() >>> random.nextInt(64));
      String decimal =
          (random.nextLong() >> random.nextInt(20, 64))
              + "."
              + "0".repeat(random.nextInt(3))
              + (random.nextLong() >>> random.nextInt(10, 64));
      content.append(signed + "\t" + unsigned + "\t" + decimal + "\n");
      long bits = Double.doubleToRawLongBits(Double.parseDouble(decimal));
      expected.add(
          signed + "|" + unsigned + "|" + Values.print(Type.FLOAT, bits, new SymbolDictionary()));
    }
    assertEquals(expected, text(content.toString(), "a b:unsigned c:float").rows());
  }

  @ParameterizedTest
  @CsvSource({
    "number, 9223372036854775808, out of range",
    "number, -9223372036854775809, out of range",
    "number, 18446744073709551617, out of range",
    "number, 100000000000000000000000001, out of range",
    "number, 1.5, not a number",
    "number, 12a, not a number",
    "number, -, not a number",
    "number, '', not a number",
    "unsigned, 18446744073709551616, out of range",
    "unsigned, -1, out of range",
    "float, NaN, not a float",
    "float, 1.2.3, not a float"
  })
  void namesTheLineAndColumnOfABadValue(String type, String value, String problem)
      throws IOException {
    text("1\t2\n\n3\t" + value + "\n", "a b:" + type).fails("r.facts:3:2: ", problem, "Column b");
  }

  @Test
  void refusesRowsOfTheWrongWidthAndGuessesWhy() throws IOException {
    text("1\t2\n3\n", "a b").fails(":2:2: expected 2 fields for r but found 1");
    text("1\t2\n3\t4\t5\n", "a b").fails(":2:3: expected 2 fields for r but found 3");
    text("1,2\n", "a b").fails("delimiter=\",\"");
    text("1 2\n", "a b").fails("delimiter=\"whitespace\"");
    assertEquals(List.of("1|2"), text("1\t2\t\n", "a b").rows());
  }

  @Test
  void aRelationWithNoColumnsIsTrueIfItsFileHasALine() throws IOException {
    assertEquals(List.of(""), text("()\n", "").rows());
    assertEquals(List.of(""), text("\n", "").rows());
    assertEquals(List.of(), text("", "").rows());
    text("1\n", "").fails(":1:1:");
  }

  @Test
  void anEmptyLineIsTheEmptySymbol() throws IOException {
    assertEquals(List.of("a", "", " "), text("a\n\n \n", "s:symbol").rows());
  }

  /** Lines of eight bytes begin exactly on the borders of splits; those of others straddle them. */
  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r", "000\n", "000\r"})
  void everyLineBelongsToExactlyOneSplit(String ending) throws IOException {
    List<String> lines = IntStream.range(1_000_000, 1_100_000).mapToObj(i -> i + ending).toList();
    TestInputs testInputs = text(String.join("", lines).strip(), "a");
    assertTrue(testInputs.source().splits() > 10);
    assertEquals(lines.stream().map(String::strip).toList(), testInputs.rows());
  }

  @Test
  void aLineMaySpanManySplits() throws IOException {
    String wide = "x".repeat(1_000_000);
    assertEquals(List.of("a", wide, "b"), text("a\n" + wide + "\nb\n", "s:symbol").rows());
    text("a\n" + wide.repeat(20), "s:symbol").fails(":2:1: a row is longer than 16 MB");
  }

  @Test
  void aLateSplitKnowsItsTrueLineNumber() throws IOException {
    RowSource source =
        text("a\tb\n" + "10\t20\n".repeat(100_000) + "10\tx\n", "a b", "headers=true").source();
    InputError error =
        assertThrows(InputError.class, () -> source.read(source.splits() - 1, _ -> {}));
    assertEquals(List.of(100_002L, 2L), List.of(error.line(), (long) error.column()));
  }

  @Test
  void noticesAFileThatShrinksWhileItIsRead() throws IOException {
    RowSource source = text("1\n".repeat(1000), "a").source();
    Files.writeString(folder.resolve("r.facts"), "1\n".repeat(500));
    assertThrows(InputError.class, () -> source.readAll(_ -> {}));
  }

  @Test
  void followsSoufflesOptions() throws IOException {
    assertEquals(List.of("1|a:b"), text("1::a:b\n", "a b:symbol", "delimiter=::").rows());
    assertEquals(List.of("3|1"), text("1\t2\t3\t4\n", "a b", "columns=2:0").rows());
    assertEquals(List.of("1|2"), text("x\ty\n1\t2\n", "a b", "headers=true").rows());
    assertEquals(List.of("1|x,y"), text("\"1\",\"x,y\"\n", "a b:symbol", "rfc4180=true").rows());
    text("", "a", "headers=maybe").fails("true or false");
    text("", "a", "format=xml").fails("consistent-trees");
    text("", "a b", "columns=0").fails("lists 1");
    text("", "a", "columns=name").fails("headers=true");
  }

  @Test
  void readsCsvByName() throws IOException {
    String content =
        "\uFEFF# made by hand\nName,unused,haloId\r\n\"a \"\"b\"\",\nc\",x,1\r\n# more\nplain,,2\n";
    assertEquals(
        List.of("1|a \"b\",\nc", "2|plain"),
        text(content, "halo_id name:symbol", "format=csv").rows());
    assertEquals(List.of("1", "2"), text(content, "x", "format=csv", "columns=haloId").rows());
    text(content, "mass", "format=csv").fails("no column is named mass", "Name, unused, haloId");
    text(content + "cut,short", "name:symbol", "format=csv").fails(":7:3: expected 3 fields");
    text(content + "\"open,,3\n", "name:symbol", "format=csv")
        .fails(":7:1: a quote is never closed");
  }

  @Test
  void readsConsistentTrees() throws IOException {
    String content =
        """
        #scale(0) id(1) desc_id(2) Snap_idx(3) A[x](500c)
        #Omega_M = 0.27
        2
        #tree 10
         1.0  10 -1  99 0.5
         0.9  11 10  98 0.5
        #tree 20
         1.0  20 -1  99 0.5
        """;
    assertEquals(
        List.of("10|-1|99|1", "11|10|98|0.9", "20|-1|99|1"),
        text(content, "halo descendant snap_num scale:float", "format=consistent-trees").rows());
    text("1 2\n", "id", "format=consistent-trees").fails(":1:1:", "names the columns");
  }

  @Test
  void readsGzipAndNoticesWhenItIsCutShort() throws IOException {
    Path file = folder.resolve("r.facts.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write("1\t2\n".repeat(100_000).getBytes(UTF_8));
    }
    TestInputs testInputs = new TestInputs(folder, TestInputs.schema("a b"), Map.of());
    assertEquals(100_000, testInputs.rows().size());
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 3));
    testInputs.fails("r.facts.gz: the file is cut short");
  }

  @Test
  void findsFilesByPattern() throws IOException {
    for (String name : List.of("s2/b.tsv", "s1/a.tsv", "s1/.hidden.tsv", "s1/c.txt")) {
      Files.createDirectories(folder.resolve(name.substring(0, 2)));
      Files.writeString(folder.resolve(name), name);
    }
    var schema = TestInputs.schema("s:symbol");
    assertEquals(
        List.of("s1/a.tsv", "s2/b.tsv"),
        new TestInputs(folder, schema, Map.of("filename", "s[0-9]/*.tsv")).rows());
    assertEquals(Optional.empty(), InputFiles.open(folder, schema, Map.of("filename", "*/*.dat")));
    assertEquals(Optional.empty(), InputFiles.open(folder, schema, Map.of()));
    new TestInputs(folder, schema, Map.of("filename", "s1")).fails("not an ordinary file");
    new TestInputs(folder, schema, Map.of("filename", "s[1")).fails("pattern");
  }

  @Test
  void everyByteOfAGzipFileMustBelongToASoundMember() throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    for (String line : List.of("1\n", "2\n")) {
      try (GZIPOutputStream member = new GZIPOutputStream(members)) {
        member.write(line.getBytes(UTF_8));
      }
    }
    byte[] whole = members.toByteArray();
    Path file = folder.resolve("r.gz");
    assertEquals(List.of("1", "2"), TestInputs.of(Files.write(file, whole), "a").rows());
    for (int length = whole.length / 2 + 1; length < whole.length; length++) {
      TestInputs.of(Files.write(file, Arrays.copyOf(whole, length)), "a").fails("cut short");
    }
    whole[whole.length / 2 + 1] ^= 1;
    TestInputs.of(Files.write(file, whole), "a").fails("damaged");
  }

  @Test
  void aQuotedLineBreakNeverMakesARow() throws IOException {
    String row = "1,\"" + "x".repeat(1000) + "\n-1,see above\"\n";
    List<String> rows = text("id,note\n" + row.repeat(34_000), "id", "format=csv").rows();
    assertEquals(Collections.nCopies(34_000, "1"), rows);
    String huge = "1,\"" + "2,x\n".repeat(2_000_000) + "\"\n";
    assertEquals(
        Collections.nCopies(5, "1"), text("id,note\n" + huge.repeat(5), "id", "format=csv").rows());
  }

  /** Whichever line a split begins at, the text after it reads well inside quotes and outside. */
  @Test
  void quotedFieldsMayBeginAndEndWithLineBreaks() throws IOException {
    String row = "1,\"\n2," + "x".repeat(1000) + "\n3,\"\n";
    assertEquals(
        Collections.nCopies(34_000, "1"),
        text("id,note\n" + row.repeat(34_000), "id", "format=csv").rows());
  }

  @Test
  void aFileIsStillReadInPiecesWhereItHasNoQuotes() throws IOException {
    String plain = ("1," + "x".repeat(1021) + "\n").repeat(20 << 10);
    String quoted = "2,\"" + "3,x\n".repeat(1 << 20) + "\"\n";
    RowSource source = text("id,note\n" + plain + quoted + plain, "id", "format=csv").source();
    List<String> rows = new ArrayList<>();
    int piecesWithRows = 0;
    for (int split = 0; split < source.splits(); split++) {
      int before = rows.size();
      source.read(split, block -> rows.addAll(TestInputs.print(block)));
      piecesWithRows += rows.size() > before ? 1 : 0;
    }
    assertEquals(List.of(40 << 10, 1), List.of(frequency(rows, "1"), frequency(rows, "2")));
    assertEquals((40 << 10) + 1, rows.size());
    assertTrue(piecesWithRows > source.splits() / 3, piecesWithRows + " of " + source.splits());
  }

  @Test
  void aLargeFileMayHaveAnyQuotedLineBreaks() throws IOException {
    Random random = new Random(1);
    List<String> pieces = List.of("\n", "\r\n", "\"\"", ",", "-1,", "x".repeat(200));
    StringBuilder table = new StringBuilder("id,note\n");
    int count = 0;
    while (table.length() < 34 << 20) {
      table.append(count++).append(",\"");
      random.ints(random.nextInt(20), 0, pieces.size()).forEach(at -> table.append(pieces.get(at)));
      table.append("\"\n");
    }
    assertIterableEquals(
        IntStream.range(0, count).mapToObj(Integer::toString).toList(),
        text(table.toString(), "id", "format=csv").rows());
  }

  @Test
  void aPatternLeavesOutNothingThatItMatches() throws IOException {
    Files.writeString(folder.resolve("a.0"), "1\n");
    TestInputs.of(folder.resolve("{a,b}.0"), "x").fails("no file matches b.0");
    Files.createSymbolicLink(folder.resolve("b.0"), Path.of("unmounted"));
    TestInputs.of(folder.resolve("*.0"), "x").fails("b.0", "a link to nothing");
    Files.createDirectory(folder.resolve("a.1"));
    TestInputs.of(folder.resolve("a.*"), "x").fails("a.1", "not an ordinary file");
    Files.writeString(folder.resolve("a.1/rows"), "1\n");
    new TestInputs(folder, TestInputs.schema("x"), Map.of("filename", "*/rows"))
        .fails("b.0", "a link to nothing");
  }

  @Test
  void anUnknownOptionIsRefused() throws IOException {
    text("from\na\n", "a:symbol", "header=true").fails("no option header", "headers");
  }

  @Test
  void aNameThatTwoColumnsHaveIsRefused() throws IOException {
    text("a,b,a\n1,2,3\n", "a", "format=csv").fails("several columns");
  }

  @Test
  void rowsMustFitAHeaderWhoseNamesChooseTheFields() throws IOException {
    String[] byName = {"delimiter= ", "headers=true", "columns=id:mass"};
    text("# id mass vmax\n1 10 100\n", "a b", byName).fails(":2:4: expected 4 fields", "#");
    text("id mass\n7 1 10\n", "a b", byName).fails(":2:3: expected 2 fields", "header");
    assertEquals(List.of("1|10"), text("# id mass\n7 1 10\n", "a b", byName).rows());
    assertEquals(List.of("1|10"), text("id mass v \n1 10 100\n", "a b", byName).rows());
  }

  @Test
  void aHeaderThatIsOnlySkippedMayBeAnything() throws IOException {
    for (String header : List.of("a title", "#\ta\tb\tc", "0\t1\t2")) {
      assertEquals(
          List.of("3|1"),
          text(header + "\n1\t2\t3\n", "a b", "headers=true", "columns=2:0").rows());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'# id mass\n1,nan\n2,20\n', a b:float",
    "'# 1 id\n# 2 name\n1,NGC\n', a b:symbol",
    "'\n1,10\n', a b",
    "'# from,to\n# by hand\nx,y\n', a:symbol b:symbol"
  })
  void theFirstRowIsNotTakenForAHeader(String content, String columns) throws IOException {
    text(content, columns, "format=csv", "columns=0:1").fails("header or a row", "headers=false");
    text(content, columns, "delimiter=,", "headers=true", "comment=#").fails("header or a row");
  }

  @Test
  void aCommentMayListTheColumnsWithAnotherDelimiter() throws IOException {
    String[] options = {"headers=true", "comment=#"};
    String columns = "name:symbol kind:symbol";
    for (String comment : List.of("# name kind\n", "#Kind, Name\n", "# 1 name\n# 2 kind\n")) {
      text(comment + "a\tx\nb\ty\n", columns, options).fails("header or a row");
      assertEquals(List.of("a|x"), text(comment + "Name\tKind\na\tx\n", columns, options).rows());
    }
    text("# galaxy type\nn\tk\na\tx\n", columns, options).fails("header or a row");
  }

  @Test
  void aHeaderMayFollowComments() throws IOException {
    String[] options = {"headers=true", "comment=#"};
    assertEquals(List.of("1|2"), text("# x\ty\nid\t2020\n1\t2\n", "a b", options).rows());
    assertEquals(List.of("x"), text("# by hand\n#\n\nname\nx\n", "name:symbol", options).rows());
    assertEquals(List.of("x"), text("# names\na\nx\n", "a:symbol", options).rows());
  }

  @Test
  void theHeaderOfARelationWithNoColumnsIsBlank() throws IOException {
    assertEquals(List.of(""), text("\n()\n", "", "headers=true").rows());
    assertEquals(List.of(""), text("\n()\n", "", "format=csv").rows());
    assertEquals(List.of(), text("\n", "", "format=csv").rows());
  }

  @Test
  void namesThatDifferInCaseDoNotShareAColumn() throws IOException {
    text("id,Z\n1,2\n", "z Z", "format=csv").fails("both z and Z");
    assertEquals(List.of("1|2"), text("Z,z\n2,1\n", "z Z", "format=csv").rows());
    assertEquals(List.of("2|2"), text("id,Z\n1,2\n", "a b", "format=csv", "columns=z:z").rows());
  }

  @Test
  void everyNameThatSeveralBracesSpellOutMustHaveAFile() throws IOException {
    for (String name : List.of("a/x", "a/y", "b/x")) {
      Files.createDirectories(folder.resolve(name.substring(0, 1)));
      Files.writeString(folder.resolve(name), "1\n");
    }
    var schema = TestInputs.schema("n");
    assertEquals(3, new TestInputs(folder, schema, Map.of("filename", "*/{x,y}")).rows().size());
    TestInputs all = new TestInputs(folder, schema, Map.of("filename", "{a,b}/{x,y}"));
    all.fails("no file matches y in b/");
    Files.writeString(folder.resolve("b/y"), "1\n");
    assertEquals(4, all.rows().size());
  }
}
