package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Comments that list a file's columns, in the forms that people and tools write. */
class ColumnLegendTest {
  @TempDir Path folder;

  /** A, B and C stand for the names of the first three fields. */
  static Stream<String> legends() {
    return """
    # A B C
    ## A, B, C
    # A; B; C
    # A | B | C
    # A -> B : C
    # <A> <B> <C>
    # [A] [B] [C]
    # ['A', 'B', 'C']
    # edge(A, B, C)
    # A/kpc B/kpc C/Msun
    # A:int64 B:int64 C:float
    # A: int, B: int, C: float
    # A [kpc / h]   B [kpc / h]   C [1e10 Msun]
    # A_value B_value C_value
    # Run 7. A B C
    # A B C -- written by hand
    # Columns: A B C
    # Columns:A,B,C
    # columns = A, B, C
    # columns A B C
    # Column names: A B C
    # The columns are A, B and C.
    # Fields (tab separated): A, B, C
    # Format: A<TAB>B<TAB>C
    # Each line holds A, B, C
    # Columns: A, B
    # Edges: A B C
    # 1:A 2:B 3:C
    #1:A\t2:B\t3:C
    # 0:A 1:B 2:C
    # 2:B 1:A 3:C
    # Columns: 1:A 2:B 3:C
    # Columns: 1:A, 2:B, 3:C
    # "1:A" "2:B" "3:C"
    # 1 A 2 B 3 C
    # 1. A  2. B  3. C
    # 1) A 2) B 3) C
    # 1=A, 2=B, 3=C
    # 1_A 2_B 3_C
    # 1-A 2-B 3-C
    # (1) A (2) B (3) C
    # [0] A [1] B [2] C
    # (1)A (2)B (3)C
    # 1:A[kpc] 2:B[kpc] 3:C[10^3 km/s]
    # A(1) B(2) C(3)
    # A (1) B (2) C (3)
    # A[0] B[1] C[2]
    # A:1 B:2 C:3
    # A=1, B=2, C=3
    # col1=A col2=B col3=C
    # c1:A c2:B c3:C
    # $1=A $2=B $3=C
    # column 1 (A), column 2 (B), column 3 (C)
    # Column 1 is A, column 2 is B and column 3 is C
    # A is in column 1, B in column 2 and C in column 3
    # The first column is A, the second is B, the third is C
    # Column 1: A
    # 1 A¶# 2 B¶# 3 C
    # 0 A¶# 1 B¶# 2 C
    # 1 A¶# 2 B
    # 3 C¶# 2 B¶# 1 A
    # Made on 1 May¶#¶# 1: A¶¶# 2: B¶# 3: C¶# 0 means none
    #   1 A     Running number [1]¶#   2 B     Position along x  [pixel]¶#   3 C   In 2 bands
    # Column 1: A (Msun/h)¶# Column 2: B¶# Column 3: C
    # Col. 1 = the A of it¶# Col. 2 = the B of it¶# Col. 3 = the C of it
    # col #1 - A¶# col #2 - B¶# col #3 - C
    # (1) A¶# (2) B¶# (3) C
    # 1st column: A¶# 2nd column: B¶# 3rd column: C
    # TTYPE1 = 'A'¶# TTYPE2 = 'B'¶# TTYPE3 = 'C'
    # A: column 1¶# B: column 2¶# C: column 3
    # A 1¶# B 2¶# C 3
    # 1 A, 2 B,¶# 3 C
    # A¶# B¶# C
    # name=A¶# name=B¶# name=C
    # A int¶# B int¶# C float64
    # Fields¶# ------¶# A: one thing¶# B: another
    # rows as A B C
    # A B C (sorted by: time)
    # A [kpc]¶# B [kpc]¶# C [Msun]
    # Columns:¶#  - A¶#  - B¶#  - C¶# Made by hand
    # A: one thing¶# B: another¶# C: a third
    # * A - one thing¶# * B - another¶# * C - a third
    # - {name: A, datatype: int64}¶# - {name: B, datatype: int64}¶# - {name: C, datatype: int64}
    # A\tB\tC¶# kpc\tkpc\tMsun
    """
        .lines()
        .map(legend -> legend.replace('¶', '\n') + "\n");
  }

  private TestInputs text(String content, String columns, String... options) throws IOException {
    return TestInputs.of(Files.writeString(folder.resolve("r.txt"), content), columns, options);
  }

  private static String naming(String legend, String... names) {
    return legend
        .replaceAll("(?<![A-Za-z])A(?![A-Za-z])", names[0])
        .replaceAll("(?<![A-Za-z])B(?![A-Za-z])", names[1])
        .replaceAll("(?<![A-Za-z])C(?![A-Za-z])", names[2]);
  }

  @ParameterizedTest
  @MethodSource("legends")
  void onlyTheDeclaredOrderIsRead(String legend) throws IOException {
    for (String declared : List.of("from to weight", "id mass host_id", "x y z")) {
      String[] names = declared.split(" ", -1);
      String right = naming(legend, names);
      String swapped = naming(legend, names[1], names[0], names[2]);
      assertEquals(List.of("1|2|3"), text(right + "1\t2\t3\n", declared).rows());
      assertEquals(
          List.of("1|2|3"), text(right + "1 2 3\n", declared, "delimiter=whitespace").rows());
      text(swapped + "2\t1\t3\n", declared).fails("another order");
      text(swapped + "2,1,3\n", declared, "format=csv", "headers=false").fails("another order");
      text(right + "1\t2\t3\n" + swapped + "2\t1\t3\n", declared).fails("another order");
      assertEquals(
          List.of("1|2|3"),
          text(swapped + "2\t1\t3\n", declared, "columns=1:0:2", "comment=#").rows());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Columns: 1:mass 2:id\n",
        "# \"1:mass\" \"2:id\"\n",
        "# 1 HALO_MASS\n# 2 HALO_ID\n",
        "# Column 1: virial mass in Msun\n# Column 2: running number\n",
        "# HaloMass\tHaloID\n",
        "# masses, ids\n",
        "# Notes:\n# 1. mass [Msun]\n# 2. id\n",
        "# Steps:\n# 1. find haloes\n# Columns:\n# 1. mass\n# 2. id\n",
        "# Units:\n# mass: Msun\n# 1: mass\n# 2: id\n",
        "# Columns: mass index\n"
      })
  void namesNeedNotBeExact(String legend) throws IOException {
    text(legend + "500\t1\n", "id mass").fails("another order");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Sorted by: mass, id\n",
        "# sorted by mass, then by id\n",
        "# mass is in Msun, id is unique\n",
        "# Notes:\n# 1. mass is in Msun\n# 2. ids are unique\n",
        "# Notes:\n# 1. Masses in Msun/h\n# 2. IDs from the halo finder\n",
        "# Units:\n#   mass: Msun\n#   id: none\n",
        "# Selection:\n# 1) mass > 1e10\n# 2) no subhaloes\n",
        "# Changelog\n# 1: added masses\n# 2: fixed ids\n",
        "# mass in Msun\n# id from the halo finder\n",
        "# mass = 1e10\n# id = 7\n",
        "# mass: 0\n# periodic: 1\n",
        "# mass: Msun/h\n# id: unique\n# id mass\n",
        "# 1 mass bin\n",
        "# 1 running number\n# 2 mass of the halo with this id\n",
        "# The columns mass and id were added later\n",
        "# Version 1 of the mass catalogue, part 2\n",
        "# mass function\n"
      })
  void aRemarkIsNoLegend(String remark) throws IOException {
    assertEquals(List.of("1|500"), text(remark + "1\t500\n", "id mass").rows());
  }

  @Test
  void aGraphsUsualCommentsAreRead() throws IOException {
    String snap = "# Directed graph: links from page to page\n# Nodes: 2 Edges: 1\n";
    assertEquals(List.of("1|2"), text(snap + "# FromNodeId\tToNodeId\n1\t2\n", "from to").rows());
    text(snap + "# ToNodeId\tFromNodeId\n1\t2\n", "from to").fails(":3:", "another order");
    String sorted = "# sorted by weight, from, to\n1\t2\t3\n";
    assertEquals(List.of("1|2|3"), text(sorted, "from to weight").rows());
    String legend = "# 1 source\n# 2 target\n# 3 distance from source to target, 1 to 10\n";
    assertEquals(List.of("1|2|3"), text(legend + "1\t2\t3\n", "from to weight").rows());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Format: from to [weight]\n",
        "# Each line: <from> <to> [<weight>]\n",
        "# from to weight (optional)\n"
      })
  void aColumnThatIsCalledOptionalGetsItsDefault(String legend) throws IOException {
    assertEquals(List.of("1|2|7"), text(legend + "1\t2\n", "from to weight", "default=7").rows());
  }

  @Test
  void bracketsRoundEveryNameMakeNoneOptional() throws IOException {
    text("# [from] [to] [weight]\n1\t2\n", "from to weight", "default=7").fails("may be missing");
  }

  @Test
  void anotherOrderIsNamedAlthoughTheLastColumnIsAbsent() throws IOException {
    text("# ToNodeId\tFromNodeId\n1\t2\n", "from to weight", "default=7").fails("another order");
  }

  @Test
  void aSkippedHeaderAndOtherMarksAreCheckedToo() throws IOException {
    text("1:mass\t2:id\n500\t1\n", "id mass", "headers=true").fails("another order");
    text("# Columns: mass id\n500\t1\n", "id mass", "headers=true").fails("another order");
    text("// 1 mass\n// 2 id\n500\t1\n", "id mass", "comment=//").fails("another order");
    text("% 1 mass\r\n% 2 id\r\n500\t1\r\n", "id mass", "comment=%").fails("another order");
  }

  @Test
  void aListIsJudgedWholeWhereverTheFileIsSplit() throws IOException {
    for (int rows = (64 << 10) / 6 - 6; rows <= (64 << 10) / 6 + 1; rows++) {
      String above = "1\t2\t3\n".repeat(rows);
      String below = "1\t2\t3\n".repeat(20_000);
      TestInputs sound = text(above + "# 0 a\n# 1 b\n# 2 c\n" + below, "a b c");
      assertTrue(sound.source().splits() > 1);
      assertEquals(rows + 20_000, sound.rows().size());
      text(above + "# b\n# a\n# c\n" + below, "a b c").fails("another order");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mass ", "id, 1 ", "(", " ", "columns ", "mass: ", "aB", "1:id "})
  void aLongCommentIsReadQuickly(String word) throws IOException {
    TestInputs input = text("# id " + word.repeat(60_000 / word.length()) + ".\n1\t2\n", "id x");
    assertEquals(List.of("1|2"), assertTimeoutPreemptively(Duration.ofMinutes(1), input::rows));
  }
}
