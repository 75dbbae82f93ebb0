package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that others wrote, against figures that were worked out with Python. */
class RealFilesTest {
  private static TestInputs real(String file, String columns, String... options) {
    String folder = System.getenv().getOrDefault("ACCRETE_TEST_DATA", "");
    assumeTrue(!folder.isEmpty(), "tests of real data: name its folder in ACCRETE_TEST_DATA");
    return TestInputs.of(Path.of(folder, file), columns, options);
  }

  @Test
  void millenniumCsv() {
    List<String> rows =
        real("merger-trees/millenniumTestTrees.csv", "descendant_id tree_id x:float", "format=csv")
            .rows();
    assertEquals(12_920, rows.size());
    assertEquals("79000017|79000000|16.078884", rows.getFirst());
    assertEquals(166, rows.stream().filter(row -> row.startsWith("-1|")).count());
  }

  @Test
  void galacticusHdf5() {
    String file = "merger-trees/splitForests-milliMillennium-tree1000019000000.hdf5";
    List<String> haloes = real(file, "halo", "format=galacticus").rows();
    assertEquals(14_869, haloes.size());
    assertEquals(14869282621536146L, haloes.stream().mapToLong(Long::parseLong).sum());
    List<String> links =
        real(file, "descendant host particles mass:float", "format=galacticus").rows();
    assertEquals(177, links.stream().filter(row -> row.startsWith("-1|")).count());
  }

  @Test
  void aRegionReferenceGivesTheRowsOfItsDataset() {
    String file = "merger-trees/splitForests-milliMillennium-tree4000027000000.hdf5";
    List<String> links = real(file, "halo descendant", "format=galacticus").rows();
    assertEquals(1078, links.size());
    assertEquals(real(file, "nodeIndex descendentIndex", "format=galacticus").rows(), links);
  }

  @Test
  void swiftsVirtualFileGivesTheRowsOfItsChunks() {
    String[] options = {"group=PartType1", "columns=ParticleIDs:Coordinates[1]"};
    TestInputs joined = real("swift/snap_0005/snap_0005.hdf5", "id y:float", options);
    assertEquals(32_768, joined.rows().size());
    assertEquals(
        TestInputs.of(joined.folder().resolve("snap_0005.?.hdf5"), "id y:float", options).rows(),
        joined.rows());
  }

  /** SWIFT's lossy filters, against sums of the values that h5py reads. */
  @ParameterizedTest
  @CsvSource({
    "FOFGroupIDs, 23744726729590.0",
    "Masses, 6399.8388671875",
    "Potentials, -425664285.703125",
    "Coordinates[2], 99698.59910842903",
    "Velocities[2], 65112.98394012451"
  })
  void swiftParticles(String column, double sum) {
    List<String> values =
        real(
                "swift/snap_0005/snap_0005.0.hdf5",
                "x:float",
                "group=DMParticles",
                "columns=" + column)
            .rows();
    assertEquals(sum, values.stream().map(Double::valueOf).reduce(0.0, Double::sum));
  }

  @Test
  void bolshoiConsistentTrees() {
    String file = "merger-trees/bolshoiTestTrees.dat";
    List<String> links =
        real(file, "id desc_id snapshot mass:float", "format=consistent-trees").rows();
    assertEquals(20, links.size());
    assertEquals("3060152439|-1|180|954100000", links.getFirst());
    assertTrue(links.get(1).startsWith("3046705931|3060152439|179|"));
  }

  @Test
  void snapEdgeList() {
    List<String> edges =
        real("snap/as20graph.txt", "a b", "comment=#", "delimiter=whitespace").rows();
    Set<String> tails =
        edges.stream().map(edge -> edge.replaceFirst("\\|.*", "")).collect(Collectors.toSet());
    assertEquals(List.of(26_467, 6_474), List.of(edges.size(), tails.size()));
  }
}
