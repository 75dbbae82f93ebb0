package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.jhdf.HdfFile;
import io.jhdf.WritableHdfFile;
import io.jhdf.api.WritableGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files in which a reader finds nothing, although something may have been meant to be there. */
class AbsentValuesTest {
  private static final String DEFAULT = "default=1";

  @TempDir Path folder;

  private TestInputs edges(String content, String... options) throws IOException {
    return TestInputs.of(
        Files.writeString(folder.resolve("r.txt"), content), "from to weight", options);
  }

  /** Each dataset has one row. A path that ends with a slash is a group with only a scalar. */
  private Path hdf5(int number, String paths) {
    Path path = folder.resolve("part." + number + ".hdf5");
    try (WritableHdfFile file = HdfFile.write(path)) {
      Map<String, WritableGroup> groups = new HashMap<>(Map.of("", file));
      for (String each : paths.split(" ", -1)) {
        int slash = each.indexOf('/');
        WritableGroup group =
            groups.computeIfAbsent(each.substring(0, Math.max(0, slash)), file::putGroup);
        if (slash + 1 < each.length()) {
          group.putDataset(each.substring(slash + 1), new long[] {number});
        } else {
          group.putDataset("count", 0L);
        }
      }
    }
    return path;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1\t2\t\n2\t3\t\n",
        "1\t2\t\r\n2\t3",
        "1\t2\t \n",
        "1\t2\t\t\n",
        "# a remark\n\n1\t2\t\n",
        "# from to weight\n1\t2\n",
        "# 1 from\n# 2 to\n# 3 weight\n1\t2\n"
      })
  void aColumnWithNoValuesGetsNoDefault(String text) throws IOException {
    edges(text, DEFAULT).fails("no values for weight");
    edges(text, DEFAULT, "nan=skip").fails("no values for weight");
    edges(text.replace('\t', ','), DEFAULT, "format=csv", "headers=false").fails("no values");
    assertEquals("1|2|1", edges(text, DEFAULT, "columns=0:1", "comment=#").rows().getFirst());
    assertEquals("1|2|1", edges(text, DEFAULT, "nan=1").rows().getFirst());
    assertEquals("1|2|1", edges(text, DEFAULT, DefaultColumn.UNREAD + "=true").rows().getFirst());
  }

  @Test
  void aColumnTooFewStillGetsIt() throws IOException {
    assertEquals(List.of("1|2|1"), edges("# from to\n1\t2\n", DEFAULT).rows());
    assertEquals(List.of("1|2|1"), edges("1 2 \n", DEFAULT, "delimiter=whitespace").rows());
    assertEquals(List.of("1|2|1"), edges("from\tto\n1\t2\t\n", DEFAULT, "headers=true").rows());
    assertEquals(List.of(), edges("# from to weight\n", DEFAULT).rows());
    edges("# to from weight\n2\t1\n", DEFAULT, DefaultColumn.UNREAD + "=true").fails("order");
  }

  @ParameterizedTest
  @CsvSource({
    "id, '', Edges/id",
    "id, '', ident",
    "Edges/id, Edges, id",
    "Edges/id, Edges, Links/id",
    "Edges/id, Edges, Edges/ Links/id",
    "Snap1/id, Snap1, Snap2/id",
    "Edges/id Edges/length, Edges, Edges/length",
    "PartType0/id PartType1/id, PartType0, PartType0/mass PartType1/id",
    "PartType1/id, PartType1, Header/ DarkMatter/id"
  })
  void aFileWithAnotherLayoutIsNotEmpty(String usual, String group, String other) {
    hdf5(0, usual);
    Path odd = hdf5(1, other);
    TestInputs input = TestInputs.of(folder.resolve("part.*.hdf5"), "id", "group=" + group);
    input.fails("part.1.hdf5", "holds other data");
    assertFalse(InputFiles.areEmptyChunks(List.of(odd), input.schema(), input.options()));
  }

  @ParameterizedTest
  @CsvSource({
    "id, '', Header/, true",
    "id, '', Header/box, true",
    "Subhalo/id, Subhalo, Subhalo/ Group/id, true",
    "PartType4/id, PartType4, PartType1/id Cells/counts, true",
    "Edges/id Nodes/id, Edges, Nodes/id, false"
  })
  void aChunkMayHoldOtherTables(String usual, String group, String other, boolean isClearAlone) {
    hdf5(0, usual);
    Path empty = hdf5(1, other);
    TestInputs input = TestInputs.of(folder.resolve("part.*.hdf5"), "id", "group=" + group);
    assertEquals(List.of("0"), input.rows());
    assertEquals(
        isClearAlone, InputFiles.areEmptyChunks(List.of(empty), input.schema(), input.options()));
  }

  @Test
  void quotesAreNamed() throws IOException {
    assertTrue(edges("\"1\"\t\"2\"\t\"7\"\n").fails().remedy().contains("rfc4180=true"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "1;2;7 ! ; ! ",
        "1; 2; 7 ! ; ! ",
        "1;2 ! ; ! ",
        "1;2;7,5 ! ; ! ",
        "1;2;7,5 ! ; ! ,",
        "from;to;weight ! ; ! ",
        "1|2|7 ! | ! ",
        "1::2::7 ! :: ! ",
        "1;2;7 ! ; ! whitespace",
        "1\t2 7 ! whitespace ! "
      })
  void anotherDelimiterIsNamed(String row, String found, String declared) throws IOException {
    String remedy =
        edges(row + "\n", "delimiter=" + (declared == null ? "\t" : declared)).fails().remedy();
    assertTrue(remedy.contains("delimiter=\"" + found + "\""), remedy);
  }
}
