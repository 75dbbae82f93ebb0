package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text as numpy, pandas, R, Fortran, spreadsheets and halo finders write it. */
class OtherToolsTextTest {
  @TempDir Path folder;

  private TestInputs text(String content, String columns, String... options) throws IOException {
    return TestInputs.of(Files.writeString(folder.resolve("r.txt"), content), columns, options);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# id,mass\n1,2.5\n2,0.5\n",
        "# made today\n# mass id\n# in code units\n2.5,1\n0.5,2\n",
        "# Columns: id(1), mass[Msun]\n1.000000000000000000e+00,2.5e0\n2.0,5e-1\n",
        "# id,mass are below\nmass,id\n2.5,1\n0.5,2\n",
        "Haloes at z = 0,\n,\nid,mass\n1,2.5\n,\n2,0.5\n , \n",
        "sep=,\nid,mass\n1,0.25D+01\n2,0.5000+000\n",
        "  # a note\nid,mass\n1,2.5 # the host, by far\n  # another\n2,0.5#last\n"
      })
  void allTheseAreOneTable(String content) throws IOException {
    assertEquals(List.of("1|2.5", "2|0.5"), text(content, "id mass:float", "format=csv").rows());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"mass is in Msun", "mass has solar units", "Note: mass en masses solaires"})
  void aSentenceIsNoHeader(String remark) throws IOException {
    String content = "# " + remark + "\n1,2,3,4\n";
    text(content, "mass", "format=csv").fails("its header or a remark", "headers=false");
    assertEquals(
        List.of("2"),
        text(content, "mass", "format=csv", "headers=false", "comment=#", "columns=1").rows());
  }

  @Test
  void aCommentThatIsDelimitedLikeTheRowsMayHaveOtherNames() throws IOException {
    assertEquals(List.of("2"), text("# id,mass,x\n1,2,3\n", "mass", "format=csv").rows());
    assertEquals(
        List.of("2"),
        text("# id mass x\n1 2 3\n", "mass", "format=csv", "delimiter=whitespace").rows());
  }

  @Test
  void commentsAreSkippedOnlyWhereTheyCannotBeData() throws IOException {
    String content = "# id mass\n 1 2 # first\n # 5 6\n3 4\n";
    assertEquals(List.of("1|2", "3|4"), text(content, "id mass", "delimiter=whitespace").rows());
    assertEquals(
        List.of("2", "4"),
        text(content, "mass", "delimiter=whitespace", "comment=#", "columns=1").rows());
    text(content, "mass id", "delimiter=whitespace").fails("another order");
    assertEquals(List.of(" #a|b #c"), text(" #a\tb #c\n", "a:symbol b:symbol", "comment=#").rows());
    text("1\t2\n#N/A\t3\n", "a b").fails("comment or a row");
    text("1\t#N/A\n", "a b", "comment=#").fails("needs a value");
  }

  @Test
  void noPartOfAValueIsTakenForAComment() throws IOException {
    text("1\t1.#INF\n", "id mass:float").fails("'1.#INF' is not a float");
    text("id,mass\n1,-1.#IND\n", "id mass:float", "format=csv").fails("'-1.#IND'");
    text("id,place\n1,Main Street, #5\n", "id place:symbol", "format=csv").fails("found 3");
    text("name,bound\na,False\n#5,True\n", "name:symbol bound", "format=csv")
        .fails("comment or a row");
  }

  @Test
  void aRemarkIsNotTakenForTheHeader() throws IOException {
    text("# id,mass,x,y\n# mass has solar units\n1,2,3,4\n", "mass", "format=csv")
        .fails("several comments");
    assertEquals(
        List.of("2"), text("# id,mass\n# mass is in Msun\n1,2\n", "mass", "format=csv").rows());
  }

  @Test
  void commentedNamesBetweenTabsMayHaveSpaces() throws IOException {
    assertEquals(
        List.of("2"), text("# halo id\tmass\n1\t2\n", "mass", "format=csv", "delimiter=\t").rows());
  }

  @Test
  void aHeaderAboveFloatsIsNotARowOfBooleans() throws IOException {
    text("t\tF\n1.5\t2.5\n", "time:float flux:float").fails("headers=true");
  }

  @Test
  void aRowOfMissingValuesKeepsItsNumber() throws IOException {
    String content = "a,b\n5,6\n,\n7,8\n";
    assertEquals(
        List.of("0|5", "2|7"),
        text(content, "row a", "format=csv", "columns=@row:a", "nan=skip").rows());
    text(content, "row a", "format=csv", "columns=@row:a").fails("nan=");
  }

  @Test
  void aDefaultAllowsForAnIndexAndForUnreadWeightsOfAnyName() throws IOException {
    assertEquals(
        List.of("1|2|1"), text(",a,b\n0,1,2\n", "a b w", "default=1", "format=csv").rows());
    assertEquals(
        List.of("1|2|1"),
        text(
                "a,b,cost\n1,2,0.5\n",
                "a b w",
                "default=1",
                "format=csv",
                DefaultColumn.UNREAD + "=true")
            .rows());
  }

  @Test
  void aRowOfEmptySymbolsIsARow() throws IOException {
    assertEquals(List.of("|"), text("a,b\n,\n", "a:symbol b:symbol", "format=csv").rows());
  }

  @Test
  void aWholeFloatIsAnIntegerOnlyIfNoDigitCanBeLost() throws IOException {
    assertEquals(
        List.of("-1", "0", "100000", "9007199254740991", "1", "0", "1"),
        text("-1.0e+00\n-0.0\n1e+05\n9.007199254740991000e+15\nTrue\nFALSE\nT\n", "n").rows());
    for (String rounded :
        List.of("1.23457e+12", "1e+06", "9.007199254740992000e+15", "1e999999999")) {
      text(rounded, "n").fails("may have been rounded");
    }
    for (String other : List.of("1.5", "1.0000000000000000001", "1e-999999999", "1.0.0")) {
      text(other, "n").fails("is not a number");
    }
    text("-1.0", "n:unsigned").fails("unsigned");
    text("*****", "n").fails("too wide");
    text("1,5", "x:float").fails("decimal point");
  }

  @Test
  void floatsOfAnyLengthHaveJavasBits() throws IOException {
    List<String> floats =
        new Random(1)
            .longs(20_000)
            .mapToDouble(Double::longBitsToDouble)
            .filter(Double::isFinite)
            .boxed()
            .flatMap(x ->
                Stream.of(
                    x.toString(),
                    String.format(Locale.ROOT, "%.18e", x),
                    Double.toString(Math.sin(x)),
                    (Double.doubleToLongBits(x) >> 9) + ".0",
                    (Double.doubleToLongBits(x) >> 10) + ".5"))
            .toList();
    assertEquals(
        floats.stream().map(Double::valueOf).toList(),
        text(String.join("\n", floats), "x:float").rows().stream().map(Double::valueOf).toList());
    text("1e", "x:float").fails("is not a float");
    text("1e999", "x:float").fails("too large");
  }

  @Test
  void missingValuesFollowTheOptionForNaN() throws IOException {
    String content = "id,host,mass\n1,,2\n2,1.0,NA\n3,1.0,4\n";
    text(content, "id host", "format=csv").fails(":2:2:", "nan=");
    assertEquals(
        List.of("3|1|4"), text(content, "id host mass:float", "format=csv", "nan=skip").rows());
    assertEquals(
        List.of("1|-1|2", "2|1|-1", "3|1|4"),
        text(content, "id host mass:float", "format=csv", "nan=-1").rows());
  }

  @Test
  void aWrongDelimiterIsNamed() throws IOException {
    text("id;mass\n1;2\n", "id mass", "format=csv").fails("delimiter=\";\"");
  }

  @Test
  void haloFindersColumnsHavePlainNames() throws IOException {
    assertEquals(
        List.of("7|9|1500|40"),
        text(
                "#ID DescID Mvir Np\n#a = 1.0\n7 9 1.5e3 40\n",
                "halo descendant mass:float particles",
                "format=rockstar")
            .rows());
    assertEquals(
        List.of("7|0|1500|40"),
        text(
                "#ID(1)\thostHalo(2)\tMvir(3)\tnpart(4)\t\n  7\t0\t1.5e3\t40\t\n",
                "halo host mass:float particles",
                "format=ahf")
            .rows());
  }

  @Test
  void aDefaultStandsOnlyForAColumnThatTheFileLacks() throws IOException {
    assertEquals(List.of("1|2|1"), text("1\t2\n", "a b w", "default=1").rows());
    assertEquals(List.of("1|2|5"), text("1\t2\t5\n", "a b w", "default=1").rows());
    assertEquals(List.of("2|1|1"), text("b,a\n1,2\n", "a b w", "default=1", "format=csv").rows());
    assertEquals(List.of("1|2|1"), text("1\t2\t0.5\n", "a b w", "default=1", "columns=0:1").rows());
    assertEquals(
        List.of("1|2|1"),
        text("1\t2\t0.5\n", "a b w", "default=1", DefaultColumn.UNREAD + "=true").rows());
    text("a,b,cost\n1,2,5\n", "a b w", "default=1", "format=csv").fails("no column is named w");
    text("1\t2\n3\t4\t5\n", "a b w", "default=1").fails("expected 2 fields");
    text("1\t2\t5\n3\t4", "a b w", "default=1").fails("cut short");
  }
}
