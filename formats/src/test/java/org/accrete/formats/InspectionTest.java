package org.accrete.formats;

import static org.accrete.formats.TestInputs.sample;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.accrete.core.columns.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code inspect} prints must read the file. */
class InspectionTest {
  private static final Pattern RELATION =
      Pattern.compile("(?m)^\\.decl \\w+\\((.*)\\)\n\\.input \\w+\\((.*)\\)$");
  private static final Pattern OPTION = Pattern.compile("(\\w+)=\"([^\"]*)\"");

  private static TestInputs declared(Path folder, String content) throws IOException {
    return declared(Files.writeString(folder.resolve("r.txt"), content)).getFirst();
  }

  static List<TestInputs> declared(Path file) {
    return RELATION
        .matcher(Inspection.of(file, _ -> true))
        .results()
        .map(found ->
            TestInputs.of(
                file,
                found.group(1).replace(": ", ":").replace(",", ""),
                OPTION
                    .matcher(found.group(2))
                    .results()
                    .map(each -> each.group(1) + "=" + each.group(2))
                    .toArray(String[]::new)))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1\t2.5\n2\t0.5\n",
        "1,2.5\n2,0.5\n",
        " 1  2.5\n 2  0.5\n",
        "id\tmass\n1\t2.5\n2\t0.5\n",
        "\"halo id\";mass (Msun)\n1;2.5\n2;0.5\n",
        "# id mass\n1 2.5\n2 0.5\n",
        "Haloes,\nid,mass\n1,2.5\n2,0.5\n,\n",
        ",mass\n1,2.5\n2,0.5\n",
        "#ID(1)\tMvir(2)\t\n1\t2.5\t\n2\t0.5\t\n",
        "# a long note on the run\n1 2.5\n2 0.5\n",
        "1 2.5 # the host\n2 0.5\n",
        "1 2.5\n2 0.5 #last\n",
        "1 2.5 # host\n2 0.5 # satellite\n",
        "1 2.5 # large, old\n2 0.5 # small, young\n",
        "id,mass\n1,2.5 # the host, by far\n2,0.5#last\n",
        "1\t2.5\t# host\n2\t0.5 # satellite\n",
        "#desc_id(0) scale(1)\n#a\n1 2.5\n2 0.5\n"
      })
  void text(String content, @TempDir Path folder) throws IOException {
    TestInputs relation = declared(folder, content);
    assertEquals(List.of(Type.NUMBER, Type.FLOAT), relation.schema().types());
    assertEquals(List.of("1|2.5", "2|0.5"), relation.rows());
  }

  @Test
  void aMarkWithinASymbolIsData(@TempDir Path folder) throws IOException {
    assertEquals(List.of("1|#f00", "2|#0f0"), declared(folder, "1\t#f00\n2\t#0f0\n").rows());
    assertEquals(List.of("1|a # b|3", "2|c|4"), declared(folder, "1,a # b,3\n2,c,4\n").rows());
    assertEquals(List.of("1|a # b|3"), declared(folder, "1,\"a # b\",3\n").rows());
    assertEquals(List.of("1|a", "2|b"), declared(folder, "1 a # first\n2 b\n").rows());
  }

  @Test
  void aRemarkBesideTheHeaderNamesNoColumn(@TempDir Path folder) throws IOException {
    assertEquals(
        List.of("id", "mass"),
        declared(folder, "# id,mass\n# mass unknown\n1,2\n").schema().columns());
    assertEquals(
        List.of("column0", "column1"),
        declared(folder, "# id mass\n# mass unknown\n1 2\n").schema().columns());
  }

  @ParameterizedTest
  @ValueSource(strings = {"masked.hdf5", "masked-datasets.hdf5", "masked.parquet"})
  void masksStillHideTheirValues(String name) throws URISyntaxException {
    TestInputs relation = declared(sample(name)).getFirst();
    assertEquals(Set.of("id", "mass", "host"), Set.copyOf(relation.schema().columns()));
    relation.fails("the value is masked");
  }

  @Test
  void onlyBooleansAreAMaskInText(@TempDir Path folder) throws IOException {
    declared(folder, "id mass mass.mask\n1 2.5 False\n2 0.0 True\n").fails("the value is masked");
    assertEquals(List.of("1|12"), declared(folder, "flags,flags.mask\n1,12\n").rows());
  }

  @ParameterizedTest
  @CsvSource({"tree.0.hdf5, 4", "viewed.0.hdf5, 3"})
  void hdf5(String name, int columns) throws URISyntaxException {
    TestInputs relation = declared(sample(name)).getFirst();
    assertEquals(columns, relation.schema().arity());
    assertFalse(relation.rows().isEmpty());
  }

  @Test
  void aListOfParquetGivesAColumnForEachElement() throws URISyntaxException {
    assertEquals(
        "id:position[0]:position[1]:half:names[0]:names[1]",
        declared(sample("arrow_types.parquet")).getFirst().options().get("columns"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,central\nM31,True\nM33,False\n",
        "M31,True\nM33,0\n",
        "\"name\"\t\"n\"\n\"M31\"\t1\n\"M33\"\t0\n",
        "0,1\nM31,1\nM33,0\n",
        "name,t\nM31,1\nM33,0\n",
        "M31\t1\n# a note\nM33\t0\n"
      })
  void headersAndQuotesAreNoData(String content, @TempDir Path folder) throws IOException {
    assertEquals(List.of("M31|1", "M33|0"), declared(folder, content).rows());
  }

  @Test
  void aNameThatAProgramCanSpellStaysItsOwnColumns(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("r.csv"), "a b,a_b,a_b_2\n1,2,3\n");
    String program = Inspection.of(file, _ -> true);
    assertTrue(program.contains("(a_b_3: number, a_b: number, a_b_2: number)"), program);
  }

  @Test
  void noRowIsTakenForAComment(@TempDir Path folder) throws IOException {
    declared(folder, "# by hand\ncolour,n\n#f00,1\nred,2\n").fails("a comment or a row");
    assertEquals(List.of("#f00|1", "red|2"), declared(folder, "#f00\t1\nred\t2\n").rows());
  }

  @ParameterizedTest
  @ValueSource(strings = {"name,kind\nM31,disc\n", "0,1\n5,6\n", "id,2020\n1,5\n"})
  void aFirstLineInDoubtGetsARemark(String content, @TempDir Path folder) throws IOException {
    String program = Inspection.of(Files.writeString(folder.resolve("r.csv"), content), _ -> true);
    assertTrue(program.startsWith("// The first line was taken for a row."), program);
  }
}
