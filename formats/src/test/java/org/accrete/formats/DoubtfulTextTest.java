package org.accrete.formats;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text in which one line, or one name, suggests what the whole file does not bear out. */
class DoubtfulTextTest {
  private static final String CSV = "format=csv";
  private static final String UNREAD = DefaultColumn.UNREAD + "=true";

  @TempDir Path folder;

  private TestInputs text(String content, String columns, String... options) throws IOException {
    return TestInputs.of(Files.writeString(folder.resolve("r.txt"), content), columns, options);
  }

  private static void assertRows(String expected, TestInputs input) {
    assertEquals(expected, String.join(" ", input.rows()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"# a,b,w\n", "# a b w\n", "a,b,w\n", "Edges,,\na,b,w\n"})
  void aMissingFirstWeightDoesNotBringInTheDefault(String header) throws IOException {
    assertRows("1|2|50", text(header + "7,8,\n1,2,50\n", "a b w", CSV, "default=1", "nan=skip"));
    assertRows("1|2|50", text("7\t8\t\n1\t2\t50\n", "a b w", "default=1", "nan=skip"));
  }

  @Test
  void theDefaultReplacesNoStoredValue() throws IOException {
    String trees = "#id(0) num_prog(1) mvir(2)\n1\n#tree 7\n7 0 25\n";
    assertRows("7|25", text(trees, "id mass", "format=consistent-trees", "default=0"));
    assertRows("7|7|25", text("#id mvir\n7 25\n", "halo id mass", "format=rockstar", "default=0"));
    text("a,b,\n1,2,50\n", "a b w", CSV, "default=1").fails("no column is named w");
    assertRows("1|2|1", text("a,b,\n1,2,\n", "a b w", CSV, "default=1"));
  }

  @Test
  void aMissingValueSkipsItsRowEvenIfNoRuleReadsIt() throws IOException {
    String edges = "a,b,w\n1,2,0.5\n2,3,NaN\n3,4,9007199254740993\n";
    assertRows("1|2|1 3|4|1", text(edges, "a b w", CSV, "default=1", "nan=skip", UNREAD));
    assertRows(
        "1|2|1 3|4|1", text(edges, "x y z", CSV, "columns=a:b:w", "default=1", "nan=skip", UNREAD));
  }

  @Test
  void onlyPlainNamesStandForOthers() throws IOException {
    assertRows("2|40", text("#ID Np\n2 40\n", "id num_p", "format=rockstar"));
    assertRows("2|1", text("#ID PID\n2 1\n", "halo host", "format=rockstar"));
    text("#ID PID\n2 1\n", "id upid", "format=rockstar").fails("no column is named upid");
    text("#ID upid\n2 1\n", "id pid", "format=rockstar").fails("no column is named pid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9007199254740993",
        "-9007199254740993",
        "18000000000000000001",
        " +123456789012345678"
      })
  void noIntegerIsRoundedIntoAFloat(String integer) throws IOException {
    text(integer + "\n", "x:float").fails("a float would round");
  }

  @Test
  void aFloatMayStillBeWrittenAsAnInteger() throws IOException {
    assertRows(
        "72057594037927940 72057594037927940 1e+23",
        text("72057594037927936\n72057594037927940\n100000000000000000000000\n", "x:float"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"True", "T", "", "NA"})
  void aFirstRowNeedsNoDigits(String value) throws IOException {
    String rows = "M31," + value + "\nM33,0\n";
    for (String columns : List.of("columns=0:1", "columns=name:central")) {
      assertRows(
          "M31|1 M33|0",
          text("# name,central\n" + rows, "name:symbol central", CSV, "nan=1", columns));
    }
    assertRows("M31 M33", text("# name,central\n" + rows, "name:symbol", CSV));
    text(rows, "name:symbol central", CSV, "nan=1", "columns=0:1").fails("header or a row");
  }

  @Test
  void noChoiceOfColumnsMakesAHeaderOfARow() throws IOException {
    text("M31,5\nM33,6\n", "name:symbol", CSV, "columns=0").fails("header or a row");
    text("# band,g\ng,1.5\n7,2.5\n", "g:float", CSV).fails("header or a row");
  }

  @Test
  void aRowWithAMarkIsNotLostUnderACommentedHeader() throws IOException {
    text("# colour,n\n#f00,1\nred,2\n", "colour:symbol n", CSV).fails("a comment or a row");
  }

  @Test
  void aCommentedHeaderInAnotherOrderIsRefusedEvenIfANameDiffers() throws IOException {
    text("# halo snap particle\n9\t3\t1\n", "particle snapshot halo").fails("another order");
    text("# halo\tpid\n9\t1\n", "particle halo").fails("another order");
    assertRows("1|9", text("# halo members\n1\t9\n", "particle halo"));
  }

  @Test
  void aRemarkMayMentionTheColumns() throws IOException {
    assertRows("1|2|3", text("# halo mass catalogue\n1\t2\t3\n", "halo snapshot mass"));
    assertRows("1|2|3|4", text("1\t2\t3\t4\n# snapshot 12, host 5\n", "id snapshot mass host"));
    assertRows("1|2", text("# mass, in solar masses\n1,2\n", "id mass", "delimiter=,"));
    text("# id halo snap\n1\t9\t3\n", "id snapshot halo").fails("another order");
  }

  @Test
  void namesCannotBeARowOfNumbers() throws IOException {
    assertRows("1|2", text("# id,mass,vmax\nid,mass,vmax_kms\n1,2,3\n", "id mass", CSV));
  }

  @Test
  void numberedNamesInAnotherOrderAreRefused() throws IOException {
    text("# 1:mass 2:id\n1\t2\n", "id mass").fails("another order");
    text("# 1: mass 2: id\n1\t2\n", "id mass").fails("another order");
    assertRows("1|2|3", text("# snapshot 12: id mass\n1\t2\t3\n", "id snapshot mass"));
    assertRows("1|2", text("# 1:id 2:mass\n1\t2\n", "id mass"));
  }

  @Test
  void aStatedMarkHasTheLineAfterTheCommentsSkipped() throws IOException {
    assertRows(
        "1|2|5",
        text(
            "%%MatrixMarket matrix\n% a b w\n3 3 1\n1 2 5\n",
            "a b w", "headers=skip", "comment=%", "delimiter= "));
    String[] options = {CSV, "headers=skip", "comment=#", "columns=0:1"};
    assertRows("5|6", text("# made by x, today\n0,1\n5,6\n", "a b", options));
    text("# x,y\n0,1\n5,6\n", "a b", options).fails("header or a row");
  }

  @Test
  void soIsThatOfAFileThatWasJoinedOn() throws IOException {
    text("a,b\nx,y\nb,a\ny,x\n", "a:symbol b:symbol", CSV).fails(":3:", "repeats the header");
    assertRows("b|a", text("a,b\n\"b\",a\n", "a:symbol b:symbol", CSV));
    text("# a,b\n1,2\n# b,a\n4,3\n", "a b", CSV).fails(":3:", "another order");
    text("# a b\n1\t2\n# b a\n4\t3\n", "a b").fails(":3:", "another order");
    assertRows("1|2 3|4", text("# a,b\n1,2\n# a,b\n3,4\n", "a b", CSV));
  }

  @Test
  void skippingACommentedHeaderSkipsNoRow() throws IOException {
    String[] options = {CSV, "headers=skip", "columns=0:1"};
    assertRows("0|1 3|4", text("# a,b\n0,1\n3,4\n", "a b", options));
    text("# x,y\n0,1\n3,4\n", "a b", options).fails("header or a row", "headers=false");
    text("# my table\n1,2\n3,4\n", "a b", options).fails("header or a row");
    text("# x,y\np,q\nr,s\n", "a:symbol b:symbol", options).fails("header or a row");
    assertRows("3|4", text("# my table\nx,y\n3,4\n", "a b", options));
  }

  @Test
  void aBlankLineThatMayBeANullShiftsNoRow() throws IOException {
    text("a\n5\n\n7\n", "row a", CSV, "columns=@row:a", "nan=skip").fails(":4:", "blank line");
    text("a\n5\n\n7\n", "a", CSV, "nan=-1").fails("blank line");
    assertRows("5 7", text("a\n5\n\n7\n", "a", CSV, "nan=skip"));
    assertRows("0|5 1|7", text("a\n5\n7\n\n", "row a", CSV, "columns=@row:a"));
    assertRows("0|5 1|7", text("a,b\n5,6\n\n7,8\n", "row a", CSV, "columns=@row:a"));
  }

  @Test
  void bareDelimitersAreNoRowForSomeColumnsAndOneForOthers() throws IOException {
    String table = "id,name\n1,a\n,\n";
    assertRows("1|a", text(table, "id name:symbol", CSV));
    text(table, "name:symbol", CSV).fails("only delimiters");
    text(table, "id", CSV, "nan=-1").fails("only delimiters");
  }

  @Test
  void aMaskIsAppliedOrRefused() throws IOException {
    assertRows("5", text("a,a.mask\n5,0\n6,1\n7,T\n", "a", CSV, "nan=skip"));
    text("a,a.mask\n5,12\n", "a", CSV).fails("neither true nor false");
  }

  @Test
  void twoStarsAreNotTakenForOne() {
    TestInputs.of(folder.resolve("**.csv"), "a").fails("only one level");
  }

  @Test
  void theRedshiftInAnAhfNameIsNoChunksNumber() throws IOException {
    for (String name : List.of("m.0000.z0.000", "m.0001.z0.000", "n.01024.z0.500")) {
      Files.writeString(folder.resolve(name + ".AHF_halos"), "#ID(1) npart(2)\n7 9\n");
    }
    assertRows(
        "0|7 1|7 0|7",
        TestInputs.of(folder.resolve("*"), "row id", "format=ahf", "columns=@joined_row:ID"));
  }

  @Test
  void textThatCompressesWellGivesFewBlocks() throws IOException {
    Path file = folder.resolve("r.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      byte[] line = ("1" + "\t0".repeat(500) + "\n").getBytes(UTF_8);
      for (int row = 0; row < 30_000; row++) {
        out.write(line);
      }
    }
    List<Integer> blocks = new ArrayList<>();
    TestInputs.of(file, "a", "columns=0").source().readAll(block -> blocks.add(block.rows()));
    assertEquals(30_000, blocks.stream().mapToInt(rows -> rows).sum());
    assertTrue(blocks.size() < 100, () -> blocks.size() + " blocks");
  }

  @Test
  void aCutInANumberOfFixedFormatIsNoticed() throws IOException {
    String rows = "1\t-1.250000e+03\n".repeat(3);
    for (String rest : List.of("2", "2.5", "2.500000e+0")) {
      text(rows + "2\t" + rest, "a b:float").fails(":4:", "cut short");
    }
    text("1\t10.125\n".repeat(100) + "2\t1", "a b:float").fails("cut short");
    assertEquals(4, text(rows + "2\t2.500000e+03", "a b:float").rows().size());
    assertEquals(9, text("1\t1.25\n".repeat(8) + "2\t2.5", "a b:float").rows().size());
  }

  @Test
  void aRowOfSymbolsIsNotSkippedAsTheHeader() throws IOException {
    text("M31\nM101\n", "a:symbol", "headers=true").fails("header or a row");
    text("ann\tbob\nann\tcy\n", "a:symbol b:symbol", "headers=true").fails("header or a row");
    assertRows("M31", text("name\nM31\n", "a:symbol", "headers=true"));
    assertRows("M101", text("M31\nM101\n", "a:symbol", "headers=skip"));
  }

  @Test
  void aSentenceIsNoHeader() throws IOException {
    text("# mass has solar units\n1 2 3 4\n", "mass", CSV, "delimiter=whitespace").fails("remark");
    assertRows("1|2|3", text("# mass of halo\n1\t2\t3\n", "halo snapshot mass"));
    assertRows(
        "1|2|3", text("# mass versus snapshot\n1 2 3\n", "halo snapshot mass", "delimiter= "));
    text("# mass snap halo\n1\t2\t3\n", "halo snapshot mass").fails("another order", "remark");
  }

  @ParameterizedTest
  @ValueSource(strings = {"by", "per", "in"})
  void aShortWordMayBeAColumn(String word) throws IOException {
    text("# radius " + word + " mass\n1\t2\t3\n", "mass period radius").fails("another order");
    assertRows("1", text("# id bx by bz\n1 2 3 4\n", "id", CSV, "delimiter=whitespace"));
  }

  @Test
  void oneWordOfUnmarkedUtf16IsRefused() throws IOException {
    for (Charset wide : List.of(UTF_16LE, UTF_16BE)) {
      TestInputs.of(Files.write(folder.resolve("wide"), "Мир".getBytes(wide)), "a:symbol")
          .fails("UTF-16");
    }
  }

  /** Each has exactly the bytes of an ordinary file with other rows. */
  @Test
  void mistakesThatLeaveNoTraceAreStillRead() {
    String bug = "text-that-looks-sound.md";
    String unnoticed = "nothing was thrown";
    ExpectedFailure.of(bug, unnoticed, () -> text("1\t25\n2\t3", "a b").fails("cut short"));
    ExpectedFailure.of(
        bug, unnoticed, () -> text("Leo\nDraco\n", "a:symbol", "headers=true").fails("a row"));
  }
}
