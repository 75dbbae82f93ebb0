package org.accrete.formats;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text as people and their tools save it gives the rows that it holds, or an error. */
class SavedTextTest {
  private static final String TREES =
      """
      #id(0) num_prog(1) Snap_num(2)
      #Omega_M = 0.27
      2          \s
      #tree 10
      10 0 99
      #tree 20
      20 2 99
      21 0 98
      22 0 98
      """;

  @TempDir Path folder;

  private TestInputs text(String content, String columns, String... options) throws IOException {
    return TestInputs.of(Files.writeString(folder.resolve("r.txt"), content), columns, options);
  }

  private TestInputs bytes(byte[] content, String columns, String... options) throws IOException {
    return TestInputs.of(Files.write(folder.resolve("r.txt"), content), columns, options);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r", "\r\r\n"})
  void everyKindOfLineEndGivesTheSameRows(String end) throws IOException {
    String content = "# a note\nid,name\n1,a\n2,\"b<>c\"\n3,d".replace("\n", end);
    assertEquals(
        List.of("1|a", "2|b\n\rc", "3|d"),
        text(content.replace("<>", "\n\r"), "id name:symbol", "format=csv").rows());
    assertEquals(
        List.of("1", "3"), text("1\t2\n3\t4\n".replace("\n", end), "a", "columns=0").rows());
    assertEquals(4, text(TREES.replace("\n", end), "id", "format=consistent-trees").rows().size());
  }

  @Test
  void lineEndsMayBeMixedAndAreCountedOnce() throws IOException {
    text("1\r2\r\n3\nx\r", "a").fails("r.txt:4:1:");
  }

  /** Lines of three bytes put a border of the reader's window at each place in a CRLF. */
  @Test
  void noWindowCutsACrlfInTwo() throws IOException {
    assertEquals(
        Collections.nCopies(200_000, "a"),
        text("\"a\"\r\n" + "a\r\n".repeat(199_999), "s:symbol", "rfc4180=true").rows());
    assertEquals(200_000, text("a\r\n".repeat(200_000), "s:symbol").rows().size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
  void aByteOrderMarkGivesTheEncoding(String charset) throws IOException {
    String content = "\uFEFFname\tn\r\n" + "ω🌌\t1\r\n".repeat(50_000);
    assertEquals(
        Collections.nCopies(50_000, "ω🌌|1"),
        bytes(content.getBytes(Charset.forName(charset)), "name:symbol n", "headers=true").rows());
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void theMarkOfASecondFileDoesNotBecomePartOfASymbol(String charset) throws IOException {
    bytes("\uFEFFM31\n\uFEFFM33\n".getBytes(Charset.forName(charset)), "name:symbol")
        .fails(":2:1:", "byte order mark");
  }

  @Test
  void aMaskHidesItsValuesAsInOtherFormats() throws IOException {
    String content = "# %ECSV 1.0\nid,mass,mass.mask\n1,5,False\n2,7,True\n";
    text(content, "id mass:float", "format=csv").fails(":4:2:", "masked", "nan=");
    text(content, "id mass", "format=csv").fails(":4:2:", "masked");
    text(content, "a b", "delimiter=,", "comment=#", "headers=true", "columns=0:1").fails("masked");
    assertEquals(List.of("1|5"), text(content, "id mass:float", "format=csv", "nan=skip").rows());
    assertEquals(
        List.of("5|False", "7|True"),
        text(content, "a b:symbol", "format=csv", "columns=mass:mass.mask").rows());
  }

  @Test
  void utf16ThatIsUnmarkedOrCutShortIsRefused() throws IOException {
    bytes("a\tb".getBytes(UTF_16LE), "x:symbol y:symbol").fails("UTF-16");
    bytes(Arrays.copyOf("abc".getBytes(UTF_16), 7), "x:symbol").fails("UTF-16", "cut short");
  }

  @ParameterizedTest
  @ValueSource(strings = {"11,1.5", "0,1", "11,", "11,NA", "1.1e+01,nan"})
  void aFirstRowOfNumbersIsNotTakenForTheHeader(String first) throws IOException {
    text(first + "\n1,2\n", "a b:float", "format=csv", "columns=0:1").fails("header or a row");
    assertEquals(
        List.of("1|2"), text(first + "\n1,2\n", "a b", "delimiter=,", "headers=skip").rows());
  }

  @Test
  void aHeaderThatWasAskedForMayHaveOnlyTheNumbersThatPandasGives() throws IOException {
    text("11\t12\n1\t2\n", "a b", "headers=true").fails("header or a row", "headers=\"skip\"");
    assertEquals(List.of("1|2"), text("0\t1\n1\t2\n", "a b", "headers=true").rows());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b a",
        "B A",
        "\"b\" \"a\"",
        "# b a",
        "#b a",
        "x a",
        "#b(1) a(2)",
        "b[kpc] a[kpc]"
      })
  void aHeaderInAnotherOrderIsRefused(String header) throws IOException {
    text(header + "\n1 2\n", "a b", "delimiter=whitespace", "headers=true")
        .fails("another order", "columns=\"a:b\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"# b, a", "#b(0) a(1)", "# b [Msun/h] a", "# Columns: b a"})
  void soIsOneInAComment(String comment) throws IOException {
    text(comment + "\n1\t2\n", "a b", "comment=#").fails("another order");
    assertEquals(List.of("1|2"), text("# a, b\n# b is a mass\n1\t2\n", "a b", "comment=#").rows());
  }

  @Test
  void columnsSettleTheOrder() throws IOException {
    String content = "b\ta\n1\t2\n";
    assertEquals(List.of("2|1"), text(content, "a b", "headers=true", "columns=a:b").rows());
    assertEquals(List.of("1|2"), text(content, "a b", "headers=true", "columns=0:1").rows());
    assertEquals(
        List.of("1|2"), text("# a b\n1 2\n", "a b", "delimiter=whitespace", "headers=true").rows());
  }

  @Test
  void aCsvLineThatMayBeARowIsNotTakenForAComment() throws IOException {
    String content = "name,id\nM31,1\n#2 dwarf,2\n";
    String columns = "name:symbol id";
    text(content, columns, "format=csv").fails(":3:1:", "a comment or a row");
    text(content, "id", "format=csv").fails("a comment or a row");
    text("a,b\n#N/A,2\n", "a b", "format=csv").fails("a comment or a row");
    text("a,b\n#1,\"x\ny\"\n", "a:symbol", "format=csv").fails("a comment or a row");
    assertEquals(
        List.of("M31|1", "#2 dwarf|2"), text(content, columns, "format=csv", "comment=").rows());
    assertEquals(List.of("M31|1"), text(content, columns, "format=csv", "comment=#").rows());
  }

  @Test
  void oneThatCannotBeARowIsAComment() throws IOException {
    assertEquals(
        List.of("1|2"),
        text("a,b\n#3,4\n# first, second\n#,\"x\" y\n1,2\n#OK\n", "a b", "format=csv").rows());
  }

  @Test
  void neitherABlankLineNorASecondHeaderBecomesARowOfCsv() throws IOException {
    assertEquals(List.of("x", ""), text("a\nx\n\"\"\n\n", "a:symbol", "format=csv").rows());
    text("a,b\nx,y\na,b\n", "a:symbol b:symbol", "format=csv").fails(":3:1:", "repeats the header");
  }

  @Test
  void aTreeFileThatIsCutAnywhereIsRefused() throws IOException {
    for (int length = 1; length < TREES.length(); length++) {
      text(TREES.substring(0, length), "id", "format=consistent-trees").fails("cut short");
    }
  }

  @Test
  void aListOfHaloesMayEndWithItsHeader() throws IOException {
    String format = "format=consistent-trees";
    assertEquals(List.of(), text("#id(0) num_prog(1) Mpeak(2)\n#a\n", "id", format).rows());
    assertEquals(List.of(), text("#ID DescID\n#a = 0.05\n", "id", format).rows());
    Path list = Files.writeString(folder.resolve("hlist_0.05.list"), "#id(0) num_prog(1)\n");
    assertEquals(List.of(), TestInputs.of(list, "id", format).rows());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "M31\n\0\0\0\0",
        "M31\nM3\0\0\0\0",
        "M31\nM3\0",
        "M31\n\0M33\n",
        "M31\nM\0\0\0\0x\n",
        "M31\n\"M\0\0\0\0x\"\n",
        "M31\n# a\0\0\0\0x\n"
      })
  void theNulsOfATornWriteAreRefused(String content) throws IOException {
    text(content.replace("", ""), "name:symbol", "comment=#", "rfc4180=true").fails(":2:1:", "NUL");
  }

  @Test
  void soAreThoseInAFieldThatIsNotRead() throws IOException {
    text("1\t2\n3\t\0\0\0\0\t6\n", "a", "columns=0").fails(":2:2:", "NUL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
  void unmarkedWideTextIsRefusedInAnyAlphabet(String charset) throws IOException {
    bytes("ωα\nβγ\n".getBytes(Charset.forName(charset)), "name:symbol").fails("UTF-16");
  }

  @Test
  void aTreeFileNeedsTheRightCountOrNone() throws IOException {
    String format = "format=consistent-trees";
    text(TREES.replace("2    ", "XXXXX"), "id", format).fails("unfinished");
    text(TREES.replace("2    ", "1"), "id", format).fails("says 1 trees, and it has 2");
    assertEquals(4, text(TREES.replace("2    ", ""), "id", format).rows().size());
    assertEquals(List.of(), text("#id(0) x(1)\n0\n", "id", format).rows());
  }
}
