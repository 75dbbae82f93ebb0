package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.jhdf.HdfFile;
import io.jhdf.WritableHdfFile;
import io.jhdf.api.WritableGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComputedColumnsTest {
  @TempDir Path folder;

  @Test
  void positionsRunOnThroughEachSnapshotsChunksInOrderOfNumber() {
    for (int chunk = 0; chunk <= 10; chunk++) {
      write(
          "snap_007." + chunk + ".hdf5",
          chunk == 0
              ? new double[] {1, 2}
              : chunk == 2 || chunk == 10 ? new double[] {chunk} : null);
    }
    write("snap_008.0.hdf5", 5);
    assertEquals(
        Set.of("1|0|0|7|0", "2|1|1|7|0", "2|0|2|7|2", "10|0|3|7|10", "5|0|0|8|0"),
        Set.copyOf(
            read("m:float a b c d", "columns=Halo/Mass:@row:@joined_row:@name[0]:@name[1]")
                .rows()));
  }

  @Test
  void aGapAmongTheChunksWouldShiftPositions() {
    write("snap_007.0.hdf5", 1);
    write("snap_007.2.hdf5", 2);
    read("m:float a", "columns=Halo/Mass:@joined_row").fails("chunk 1 before it is missing");
  }

  @Test
  void aChunksNumberMayEndItsName() throws IOException {
    Files.writeString(folder.resolve("halos.properties.0"), "50\n51\n");
    Files.writeString(folder.resolve("halos.properties.1"), "52\n");
    assertEquals(
        List.of("0|50", "1|51", "2|52"),
        TestInputs.of(folder.resolve("halos.*"), "row id", "columns=@joined_row:0").rows());
  }

  @Test
  void filesThatAreNotNamedAsChunksMustBeToldApart() throws IOException {
    Files.writeString(folder.resolve("halos_7_0.txt"), "50\n");
    Files.writeString(folder.resolve("halos_7_1.txt"), "51\n");
    Path both = folder.resolve("halos_*");
    TestInputs.of(both, "row id", "columns=@joined_row:0").fails("would repeat", "use @row");
    TestInputs.of(both, "s row id", "columns=@name[0]:@joined_row:0").fails("would repeat");
    assertEquals(
        List.of("0|0|50", "1|0|51"),
        TestInputs.of(both, "s row id", "columns=@name[1]:@joined_row:0").rows());
  }

  @Test
  void attributesAndNamesAreColumns() {
    write("snap_007.0.hdf5", 1);
    assertEquals(
        List.of("0.5|20|1|toy|snap_007.0.hdf5"),
        read(
                "a:float n m:float c:symbol f:symbol",
                "group=Halo",
                "columns=@Header/Time:@Header/Counts[1]:Mass:@Header/Code:@name")
            .rows());
    read("m:float n", "columns=Halo/Mass:@Header/Counts").fails("has 2 values", "[1]");
    read("m:float n", "columns=Halo/Mass:@Header/Time").fails("0.5 does not fit");
    read("m:float n", "columns=Halo/Mass:@Header/Age").fails("Age", "Code, Counts, Time");
    read("m:float n", "columns=Halo/Mass:@line").fails("no column @line", "@row");
    read("m:float n", "columns=Halo/Mass:@name[5]").fails("no number for @name[5]");
    read("n", "columns=@row").fails("no column is read from the file");
  }

  @Test
  void anAttributesPathStartsFromTheGroupIfItCan() {
    Path path = folder.resolve("nested.hdf5");
    try (WritableHdfFile file = HdfFile.write(path)) {
      WritableGroup snapshot = file.putGroup("Snapshot");
      snapshot.putDataset("Mass", new double[] {4});
      WritableGroup own = snapshot.putGroup("Header");
      own.putAttribute("Time", 0.25);
      own.putDataset("Unused", new int[1]);
      WritableGroup general = file.putGroup("Header");
      Map.of("Time", 1.0, "Box", 50.0).forEach(general::putAttribute);
      general.putDataset("Unused", new int[1]);
    }
    assertEquals(
        List.of("4|0.25|1|50"),
        TestInputs.of(
                path,
                "m:float own:float general:float box:float",
                "group=Snapshot",
                "columns=Mass:@Header/Time:@/Header/Time:@Header/Box")
            .rows());
  }

  @ParameterizedTest
  @ValueSource(strings = {"snap_099.hdf5", "snap_099.h5"})
  void theEndingIsNotANumberInTheName(String name) {
    write(name, 1);
    Path file = folder.resolve(name);
    assertEquals(
        List.of("1|99"), TestInputs.of(file, "m:float n", "columns=Halo/Mass:@name[0]").rows());
    TestInputs.of(file, "m:float n", "columns=Halo/Mass:@name[1]").fails("no number for @name[1]");
  }

  @Test
  void namesThatDifferInCaseDoNotShareADataset() {
    write("snap_007.0.hdf5", 1);
    read("mass:float Mass:float", "group=Halo").fails("both mass and Mass");
    assertEquals(List.of("1|1"), read("a:float b:float", "columns=Halo/Mass:Halo/Mass").rows());
  }

  @Test
  void onlyAChunkWithNoneOfTheColumnsIsEmpty() {
    write("snap_007.0.hdf5", (double[]) null);
    read("mass:float", "group=Halo").fails("no column is named Halo");
    write("snap_007.1.hdf5", 3);
    assertEquals(List.of("3"), read("mass:float", "group=Halo").rows());
    read("mass:float spin:float", "group=Halo").fails("snap_007.1.hdf5", "no column is named spin");
  }

  @Test
  void nanIsSkippedOrReplacedOnRequestAndPositionsStay() {
    write("snap_007.0.hdf5", 1, Double.NaN, 3);
    String columns = "columns=Halo/Mass:@row";
    read("m:float n", columns).fails("/Halo/Mass[1]: NaN", "nan=\"skip\"");
    assertEquals(List.of("1|0", "3|2"), read("m:float n", columns, "nan=skip").rows());
    assertEquals(List.of("1|0", "-1|1", "3|2"), read("m:float n", columns, "nan=-1").rows());
    read("m:float n", columns, "nan=zero").fails("nan cannot be zero");
  }

  @Test
  void textHasThemToo() throws IOException {
    Path file =
        Files.write(
            folder.resolve("out_12.list"),
            IntStream.range(0, 50_000)
                .mapToObj(row -> row + "\t" + (row % 2 == 0 ? "0.5" : "nan"))
                .toList());
    TestInputs input =
        TestInputs.of(file, "a m:float b s", "columns=0:1:@row:@name[0]", "nan=skip");
    assertTrue(input.source().splits() > 1);
    assertEquals(
        IntStream.range(0, 25_000).mapToObj(half -> 2 * half + "|0.5|" + 2 * half + "|12").toList(),
        input.rows());
  }

  @Test
  void unsignedIdsWrapOnRequest() throws Exception {
    TestInputs ids =
        TestInputs.of(TestInputs.sample("shapes.hdf5"), "id", "group=long", "unsigned=wrap");
    assertEquals(List.of("-1", "-2"), ids.rows().subList(0, 2));
    Path text = Files.writeString(folder.resolve("ids"), "18446744073709551615\n5\n");
    assertEquals(List.of("-1", "5"), TestInputs.of(text, "id", "unsigned=wrap").rows());
  }

  private TestInputs read(String columns, String... options) {
    return TestInputs.of(folder.resolve("snap_*.hdf5"), columns, options);
  }

  /** Without masses, the chunk has only its header. */
  private void write(String name, double @Nullable ... masses) {
    try (WritableHdfFile file = HdfFile.write(folder.resolve(name))) {
      WritableGroup header = file.putGroup("Header");
      Map.of("Time", 0.5, "Counts", new int[] {10, 20}, "Code", "toy")
          .forEach(header::putAttribute);
      // jHDF's writer overwrites a last group that holds no dataset.
      header.putDataset("Unused", new int[1]);
      if (masses != null) {
        file.putGroup("Halo").putDataset("Mass", masses);
      }
    }
  }
}
