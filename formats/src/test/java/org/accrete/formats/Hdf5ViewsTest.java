package org.accrete.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.accrete.formats.TestInputs.sample;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.jhdf.HdfFile;
import io.jhdf.WritableHdfFile;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.accrete.core.rows.InputError;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.formats.common.FileOpener;
import org.accrete.formats.common.InputVersions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Datasets whose values lie in other datasets, in other files, or inside compound elements. */
class Hdf5ViewsTest {
  private static TestInputs views(String columns, String... options) throws URISyntaxException {
    return TestInputs.of(sample("views.hdf5"), columns, options);
  }

  @Test
  void aVirtualDatasetJoinsPartsOfOtherFiles() throws URISyntaxException {
    assertEquals(
        List.of("0|1.5", "1|3.5", "2|5.5", "11|13.5", "12|15.5"),
        views("id y:float", "columns=id:position[1]").rows());
    assertEquals(
        List.of("10|0|1.5", "11|1|3.5", "12|2|5.5"),
        views("a b c:float", "columns=beside[1]:beside[0]:second").rows());
    assertEquals(List.of("10", "11", "12"), views("id", "group=linked").rows());
  }

  @Test
  void noRowIsFilledIn(@TempDir Path folder) throws Exception {
    views("gap").fails("takes row 3 from no dataset");
    views("overlap").fails("takes row 2 from two datasets");
    views("strided").fails("scattered");
    views("longer").fails("viewed.0.hdf5", "another shape");
    Files.copy(sample("viewed.0.hdf5"), folder.resolve("viewed.0.hdf5"));
    TestInputs.of(Files.copy(sample("views.hdf5"), folder.resolve("views.hdf5")), "id")
        .fails("viewed.1.hdf5", "no such file");
  }

  @Test
  void everyOtherFileIsShownToTheOpenerAndListed() throws URISyntaxException {
    List<Path> files = List.of(sample("views.hdf5"));
    InputVersions versions = new InputVersions(files, FileOpener.ANY_FILE);
    InputFiles.open(files, TestInputs.schema("id"), Map.of(), versions);
    assertEquals(
        List.of(sample("views.hdf5"), sample("viewed.0.hdf5"), sample("viewed.1.hdf5")),
        versions.withLinked(files));
    FileOpener onlyTheView =
        new FileOpener() {
          @Override
          public <T> T with(Path name, Use<T> use) throws IOException {
            if (!files.contains(name)) {
              throw new AccessDeniedException(name.toString());
            }
            return use.of(name);
          }
        };
    for (String group : List.of("/", "linked")) {
      InputError error =
          assertThrows(
              InputError.class,
              () ->
                  InputFiles.open(
                      files,
                      TestInputs.schema("id"),
                      Map.of("group", group),
                      new InputVersions(files, onlyTheView)));
      assertTrue(
          String.valueOf(error.getMessage()).contains("permission denied"), error::getMessage);
    }
  }

  @Test
  void galacticusMayGiveReferencesAndExpansionFactors() throws URISyntaxException {
    assertEquals(
        List.of("1|2|1|3", "2|-1|2|0"),
        views("id descendant host redshift:float", "format=galacticus").rows());
    views("id redshift:float", "format=galacticus", "nan=-1").fails("computed", "expansionFactor");
  }

  @Test
  void aCompoundMayHoldStringsVectorsAndBooleans() throws URISyntaxException {
    assertEquals(
        List.of("M31|3|1", "M33|6.5|0"),
        views("name:symbol z:float bound", "group=haloes", "columns=name:position[2]:bound")
            .rows());
    views("x:float", "columns=haloes/position[3]").fails("[2, 3]");
    views("position:float", "group=haloes").fails("[2, 3]");
  }

  @Test
  void aFloatIsAnIntegerOnlyWhileItsNeighboursAreFloatsToo() throws URISyntaxException {
    views("whole").fails("whole[1]", "may have been rounded");
  }

  @Test
  void theFirstBytesOutweighAnUnusualName(@TempDir Path folder) throws Exception {
    Path file = Files.copy(sample("viewed.0.hdf5"), folder.resolve("haloes.properties.0"));
    assertEquals(List.of("0", "1", "2"), TestInputs.of(file, "id").rows());
    TestInputs.of(file, "id", "format=csv").fails("format=\"hdf5\"");
    TestInputs.of(Files.writeString(file, "\223NUMPY", ISO_8859_1), "id").fails("numpy");
  }

  @Test
  void sourcesAreFoundBesideTheFileThatALinkLeadsTo(@TempDir Path folder) throws Exception {
    Path link = Files.createSymbolicLink(folder.resolve("r.hdf5"), sample("views.hdf5"));
    assertEquals(views("id").rows(), TestInputs.of(link, "id").rows());
    assertEquals(List.of("10", "11", "12"), TestInputs.of(link, "id", "group=linked").rows());
  }

  @Test
  void sourcesThatWereMovedWithTheFileAreFoundUnlessTwoShareAName() throws URISyntaxException {
    assertEquals(
        List.of("0", "1", "2", "10", "11", "12"), TestInputs.of(sample("moved.hdf5"), "id").rows());
    TestInputs.of(sample("moved.hdf5"), "twins").fails("/gone/b/viewed.0.hdf5", "no such file");
  }

  @Test
  void bothKindsOfTimeMayBeReadInAnySpelling() throws URISyntaxException {
    assertEquals(
        List.of("3|0.25", "0|1"),
        views("redshift:float expansion_factor:float", "format=galacticus").rows());
  }

  @Test
  void aMaskThatDoesNotFitIsRefused(@TempDir Path folder) {
    Path path = folder.resolve("r.hdf5");
    try (WritableHdfFile file = HdfFile.write(path)) {
      file.putDataset("wide", new int[] {5, 6});
      file.putDataset("wide.mask", new int[] {0, 1});
      file.putDataset("short", new int[] {5, 6});
      file.putDataset("short.mask", new byte[] {1});
    }
    TestInputs.of(path, "wide").fails("wide.mask is named as a mask");
    TestInputs.of(path, "short").fails("short.mask is named as a mask");
  }

  @Test
  void rowsThatWereNeverWrittenStillReadAsZeros() {
    ExpectedFailure.of(
        "unfinished-hdf5.md",
        "nothing was thrown",
        () -> TestInputs.of(sample("moved.hdf5"), "half").fails("written"));
  }
}
