package org.accrete.formats;

import static org.accrete.formats.TestInputs.sample;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  private static List<TestInputs> declared(Path file) {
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
        "#desc_id(0) scale(1)\n#a\n1 2.5\n2 0.5\n"
      })
  void text(String content, @TempDir Path folder) throws IOException {
    TestInputs relation = declared(Files.writeString(folder.resolve("r.txt"), content)).getFirst();
    assertEquals(List.of(Type.NUMBER, Type.FLOAT), relation.schema().types());
    assertEquals(List.of("1|2.5", "2|0.5"), relation.rows());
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
}
