package org.accrete.server.routes;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.jhdf.HdfFile;
import io.jhdf.WritableHdfFile;
import io.jhdf.api.WritableGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.ProgramText;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.NodeId;
import org.accrete.formats.common.ReaderGuard;
import org.accrete.server.security.AllowedFolders;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node plans a load. Another, for which files are added, runs its tasks. */
class OmittedRowsTest {
  @TempDir Path root;
  private Path folder;

  @BeforeEach
  void makeFolder() throws IOException {
    folder = Files.createDirectory(root.resolve("run"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4})
  void aSnapshotThatOnlyThePlanningNodeLacksIsNoticed(int lacking) throws IOException {
    writeSnapshots(folder, 1, 3);
    List<LoadApi.Task> tasks = planSimulation(List.of());
    for (String name : List.of("snap_1.hdf5", "snap_3.hdf5")) {
      Path copy = Files.copy(folder.resolve(name), root.resolve(name));
      Files.move(copy, folder.resolve(name), REPLACE_EXISTING);
    }
    tasks.forEach(node().reader()::open);
    writeSnapshots(folder, lacking);
    assertRefused(tasks, "differ in their snapshots");
  }

  @Test
  void soIsOneInAFolderOfLinksToSharedFiles() throws IOException {
    writeSnapshots(root, 1, 2);
    Files.createSymbolicLink(folder.resolve("snap_1.hdf5"), root.resolve("snap_1.hdf5"));
    List<LoadApi.Task> tasks = planSimulation(List.of());
    Files.move(folder, root.resolve("aside"));
    makeFolder();
    for (String name : List.of("snap_1.hdf5", "snap_2.hdf5")) {
      Files.createSymbolicLink(folder.resolve(name), root.resolve(name));
    }
    assertRefused(tasks, "differ in their snapshots");
  }

  @Test
  void copiesMayDifferInSnapshotsThatAreLeftOut() throws IOException {
    writeSnapshots(folder, 1);
    List<LoadApi.Task> tasks = planSimulation(List.of(0));
    Files.move(folder, root.resolve("aside"));
    makeFolder();
    Files.copy(root.resolve("aside/snap_1.hdf5"), folder.resolve("snap_1.hdf5"));
    writeSnapshots(folder, 0);
    tasks.forEach(node().reader()::open);
  }

  @Test
  void aSimulationMayRunOnInASharedFolder() throws IOException {
    writeSnapshots(folder, 0, 1);
    List<LoadApi.Task> tasks = planSimulation(List.of());
    Files.writeString(folder.resolve("snap_2.hdf5"), "it is being written");
    tasks.forEach(node().reader()::open);
  }

  @Test
  void anAppendOfNothingAsksWhetherOtherCopiesHaveMore() throws IOException {
    writeSnapshots(folder, 0, 1);
    List<LoadApi.Task> tasks = planSimulation(List.of(0, 1));
    Files.move(folder, root.resolve("aside"));
    makeFolder();
    Files.copy(root.resolve("aside/snap_1.hdf5"), folder.resolve("snap_1.hdf5"));
    tasks.forEach(node().reader()::open);
    writeSnapshots(folder, 2);
    assertRefused(tasks, "differ in their snapshots");
  }

  @Test
  void anAppendOfNothingLetsASimulationRunOnInASharedFolder() throws IOException {
    Files.createSymbolicLink(folder.resolve("snap_0.hdf5"), root.resolve("archived"));
    writeSnapshots(folder, 1);
    List<LoadApi.Task> tasks = planSimulation(List.of(0, 1));
    Files.writeString(folder.resolve("snap_2.hdf5"), "it is being written");
    tasks.forEach(node().reader()::open);
  }

  @Test
  void thousandsOfMissingInputsMakeNoTaskTooLargeToSend() throws IOException {
    Path deep = Files.createDirectory(folder.resolve("x".repeat(250)));
    Files.writeString(deep.resolve("r0.facts"), "1\n");
    String program =
        IntStream.range(0, 6000)
            .mapToObj(each -> ".decl r%d(x: number) .input r%d\n".formatted(each, each))
            .collect(Collectors.joining());
    List<LoadApi.Task> tasks =
        node()
            .plan(new LoadApi.ServerFiles(new ProgramText("r.dl", program), deep.toString()))
            .tasks();
    assertTrue(tasks.stream().allMatch(task -> task.task().length() < 2 << 20));
    Files.writeString(deep.resolve("r1000.facts"), "1\n");
    assertRefused(tasks, "of r1000 in");
    Files.move(deep.resolve("r1000.facts"), deep.resolve("r5999.facts"));
    assertRefused(tasks, "of r5999 in");
  }

  @Test
  void aLoadIsRefusedIfItsMissingInputsAreTooManyToCompare() throws IOException {
    Files.writeString(folder.resolve("a.facts"), "1\n");
    String names =
        IntStream.range(0, 1100).mapToObj(each -> "r" + each).collect(Collectors.joining(", "));
    String program = ".decl a, %s(%s: number) .input a, %1$s".formatted(names, "x".repeat(1000));
    LoadApi.ServerFiles files =
        new LoadApi.ServerFiles(new ProgramText("r.dl", program), folder.toString());
    Refusal refusal = assertThrows(Refusal.class, () -> node().plan(files));
    assertTrue(refusal.toString().contains("1100 inputs are missing or empty"), refusal::toString);
  }

  /** The command gives each node a run of neighbours, and Python gives it every nth task. */
  @Test
  void everyNodeOfALargeLoadIsAskedAboutEmptyInputs() throws IOException {
    int files = 600;
    int nodes = 4;
    for (int file = 0; file < files; file++) {
      Files.writeString(folder.resolve(file + ".txt"), "1\n");
    }
    String program =
        IntStream.range(0, 50)
            .mapToObj(each -> ".decl r%d(x: number) .input r%d\n".formatted(each, each))
            .collect(
                Collectors.joining("", ".decl a(x: number) .input a(filename=\"*.txt\")\n", ""));
    List<LoadApi.Task> tasks =
        node()
            .plan(new LoadApi.ServerFiles(new ProgramText("r.dl", program), folder.toString()))
            .tasks();
    assertEquals(files, tasks.size());
    Files.writeString(folder.resolve("r7.facts"), "1\n");
    for (int node = 0; node < nodes; node++) {
      assertRefused(tasks.subList(node * files / nodes, (node + 1) * files / nodes), "of r7 in");
      assertRefused(
          IntStream.iterate(node, task -> task < files, task -> task + nodes)
              .mapToObj(tasks::get)
              .toList(),
          "of r7 in");
    }
  }

  /** The planning node itself may run the only task that has rows. */
  @ParameterizedTest
  @ValueSource(strings = {"", "1\n"})
  void otherNodesAreAskedEvenIfThereIsNoWorkForThem(String rows) throws IOException {
    Files.writeString(folder.resolve("a.facts"), rows);
    Files.writeString(folder.resolve("b.facts"), "");
    ProgramText program = new ProgramText("r.dl", ".decl a, b(x: number) .input a, b");
    List<LoadApi.Task> others =
        node().plan(new LoadApi.ServerFiles(program, folder.toString())).tasks().stream()
            .skip(1)
            .toList();
    LoadTaskPlanner other = node();
    others.forEach(task -> other.reader().open(task).read(_ -> fail("it has rows")));
    Files.writeString(folder.resolve("b.facts"), "2\n");
    assertRefused(others, "of b in");
  }

  private List<LoadApi.Task> planSimulation(List<Integer> skipped) throws IOException {
    return node()
        .plan(
            new LoadApi.Simulation(
                folder.toString(),
                null,
                null,
                null,
                skipped,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null))
        .tasks();
  }

  private void assertRefused(List<LoadApi.Task> tasks, String words) throws IOException {
    LoadTaskPlanner other = node();
    Refusal refusal = assertThrows(Refusal.class, () -> tasks.forEach(other.reader()::open));
    assertTrue(refusal.toString().contains(words), refusal::toString);
  }

  private LoadTaskPlanner node() throws IOException {
    return new LoadTaskPlanner(
        new NodeId("node:1"), AllowedFolders.of(List.of(root), Optional.empty()));
  }

  /** As SWIFT would, each with one particle. */
  private static void writeSnapshots(Path parent, int... numbers) {
    ReaderGuard.silenceLibraries();
    for (int number : numbers) {
      try (WritableHdfFile file = HdfFile.write(parent.resolve("snap_" + number + ".hdf5"))) {
        WritableGroup particles = file.putGroup("PartType1");
        particles.putDataset("ParticleIDs", new long[] {7});
        particles.putDataset("FOFGroupIDs", new long[] {1});
        WritableGroup header = file.putGroup("Header");
        header.putAttribute("Code", "SWIFT");
        header.putAttribute("Scale-factor", 1.0);
        header.putAttribute("NumFilesPerSnapshot", 1);
        header.putAttribute("NumPart_ThisFile", new int[] {0, 1});
        header.putAttribute("NumPart_Total", new int[] {0, 1});
        // jHDF's writer overwrites a last group that holds no dataset.
        header.putDataset("Unused", new int[1]);
      }
    }
  }
}
