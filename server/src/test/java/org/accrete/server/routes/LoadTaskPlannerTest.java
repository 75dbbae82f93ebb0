package org.accrete.server.routes;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.jhdf.HdfFile;
import io.jhdf.WritableHdfFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Json;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.Schema;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.server.security.AllowedFolders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node cuts files into tasks. Another, for which the files are rewritten, runs them. */
class LoadTaskPlannerTest {
  private static final String ROW = "1000001\n";
  private static final String OTHER_ROW = "2000002\n";

  /** Two files of this many rows are as much as is compared whole. */
  private static final int SMALL = 1 << 20;

  private static final int LARGE = 3 * SMALL;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 32_767, 32_768, 777_777, SMALL - 1})
  void anyOneRowOfASmallInputIsCompared(int row) throws IOException {
    write("a", ROW.repeat(SMALL - 5), 0);
    write("b", ROW.repeat(SMALL), 0);
    List<LoadApi.Task> tasks = cut();
    write("b", ROW.repeat(row) + OTHER_ROW + ROW.repeat(SMALL - row - 1), 0);
    assertRefused(tasks, "on nodes second:1 and first:1 differ in content");
  }

  @Test
  void equalCopiesOfASmallInputMayHaveAnyTimes() throws IOException {
    write("a", ROW.repeat(SMALL), 0);
    List<LoadApi.Task> tasks = cut();
    write("a", ROW.repeat(SMALL), 60);
    assertEquals(SMALL, run(tasks));
  }

  @Test
  void samplesOfALargeInputAreTrustedOnlyIfBothNodesSeeTheSameFile() throws IOException {
    write("a", ROW.repeat(LARGE), 0);
    List<LoadApi.Task> tasks = cut();
    assertEquals(LARGE, run(tasks));
    write("copy", ROW.repeat(LARGE - 1) + OTHER_ROW, 0);
    Files.move(folder.resolve("copy.facts"), folder.resolve("a.facts"), REPLACE_EXISTING);
    assertEquals(Refusal.Kind.CONFLICT, assertThrows(Refusal.class, () -> run(tasks)).kind());
    write("a", ROW.repeat(LARGE), 1);
    assertEquals(Refusal.Kind.CONFLICT, assertThrows(Refusal.class, () -> run(tasks)).kind());
  }

  @Test
  void everyByteOfALargeInputIsComparedOnRequest() throws IOException {
    write("a", ROW.repeat(LARGE), 0);
    List<LoadApi.Task> tasks = cut(true);
    write("a", ROW.repeat(LARGE), 1);
    assertEquals(LARGE, run(tasks));
    write("a", ROW.repeat(LARGE - 1) + OTHER_ROW, 0);
    assertRefused(tasks, "differ in content");
  }

  @Test
  void aSixtyFourthOfALargeInputIsSampledWhereverItLies() throws IOException {
    write("a", ROW.repeat(LARGE), 0);
    List<LoadApi.Task> tasks = cut();
    int changed = LARGE / 64 + 1;
    for (int row : List.of(0, 1_234_567, LARGE - changed)) {
      write(
          "a", ROW.repeat(row) + OTHER_ROW.repeat(changed) + ROW.repeat(LARGE - row - changed), 0);
      assertRefused(tasks, "differ in content");
    }
  }

  @Test
  void aMissingFileIsNoticed() throws IOException {
    write("a", ROW, 0);
    List<LoadApi.Task> tasks = cut();
    Files.delete(folder.resolve("a.facts"));
    assertRefused(tasks, "differ in number or size");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsThatOnlyThePlanningNodeLacksAreNoticed(boolean hasEmptyFile) throws IOException {
    write("a", ROW, 0);
    if (hasEmptyFile) {
      write("b", "", 0);
    }
    ProgramText schema = new ProgramText("r.dl", ".decl a, b(x: number) .input a, b");
    List<LoadApi.Task> tasks =
        node("first:1").plan(new LoadApi.ServerFiles(schema, folder.toString())).tasks();
    assertEquals(1, run(tasks));
    write("b", OTHER_ROW, 0);
    Refusal refusal = assertThrows(Refusal.class, () -> run(tasks));
    assertTrue(refusal.toString().contains("the files of b in"), refusal::toString);
  }

  @Test
  void theSharesOfALoadNumberTheirBlocksApart() throws IOException {
    List<Integer> firstBlocks = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      write("file" + index, ROW, 0);
      LoadTaskPlanner node = node("node:" + (index + 1));
      for (LoadApi.Task task : node.plan(share(index, 3)).tasks()) {
        LoadTaskReader.Split split = node.reader().open(task);
        if (!split.relation().isEmpty()) {
          firstBlocks.add(split.firstBlock());
        }
      }
    }
    assertTrue(firstBlocks.size() >= 3, firstBlocks::toString);
    assertEquals(firstBlocks.stream().distinct().toList(), firstBlocks);
    assertThrows(Refusal.class, () -> node("node:1").plan(share(3, 3)));
    assertThrows(Refusal.class, () -> node("node:1").plan(share(-1, 0)));
  }

  @Test
  void aShareMayHaveOnlyEmptyChunks() throws IOException {
    try (WritableHdfFile chunk = HdfFile.write(folder.resolve("r.hdf5"))) {
      chunk.putGroup("Header").putDataset("counts", new int[1]);
    }
    ProgramText schema = new ProgramText("r.dl", ".decl r(stars: number) .input r");
    LoadTaskPlanner node = node("first:1");
    LoadApi.Source own =
        node.plan(
            new LoadApi.ServerFiles(schema, folder.toString(), null, new LoadApi.Share(1, 3)));
    assertEquals(0, run(own.tasks()));
    InputError ofWholeLoad =
        assertThrows(
            InputError.class, () -> node.plan(new LoadApi.ServerFiles(schema, folder.toString())));
    assertEquals(Map.of(0, ofWholeLoad.getMessage()), own.withoutColumns());

    try (WritableHdfFile renamed = HdfFile.write(folder.resolve("r.hdf5"))) {
      renamed.putDataset("star_ids", new int[1]);
    }
    var share = new LoadApi.ServerFiles(schema, folder.toString(), null, new LoadApi.Share(1, 3));
    assertThrows(InputError.class, () -> node.plan(share));
  }

  @Test
  void partitionFoldersAreCompared() throws IOException {
    Files.createDirectory(folder.resolve("snapshot=3"));
    write("snapshot=3/a", ROW, 0);
    ProgramText schema = new ProgramText("r.dl", ".decl r(x: number) .input r(filename=\"*/*\")");
    List<LoadApi.Task> tasks =
        node("first:1").plan(new LoadApi.ServerFiles(schema, folder.toString())).tasks();
    Files.move(folder.resolve("snapshot=3"), folder.resolve("snapshot=4"));
    assertRefused(tasks, "or in name");
  }

  private LoadApi.ServerFiles share(int index, int count) {
    ProgramText schema =
        new ProgramText("r.dl", ".decl r(x: number) .input r(filename=\"*.facts\")");
    return new LoadApi.ServerFiles(
        schema, folder.toString(), null, new LoadApi.Share(index, count));
  }

  @Test
  void aFileThatIsRewrittenAfterItWasComparedIsRefused() throws IOException {
    write("a", ROW, 0);
    LoadTaskReader.Split split = node("second:1").reader().open(cut().getFirst());
    write("a", OTHER_ROW, 1);
    InputError error = assertThrows(InputError.class, () -> split.read(_ -> {}));
    assertTrue(error.toString().contains("changed or replaced"), error::toString);
  }

  @ParameterizedTest
  @ValueSource(strings = {"inner", "inner/a.facts"})
  void aLinkThatIsSwappedInAfterTheCheckIsNotFollowed(String swapped, @TempDir Path outside)
      throws IOException {
    for (Path root : List.of(folder, outside)) {
      Files.createDirectory(root.resolve("inner"));
      Files.writeString(root.resolve("inner/a.facts"), ROW);
    }
    LoadTaskReader.Split split = open("filename=\"inner/a.facts\"", "x: number");
    Files.move(folder.resolve(swapped), folder.resolve("aside"));
    Files.createSymbolicLink(folder.resolve(swapped), outside.resolve(swapped));
    Refusal refusal = assertThrows(Refusal.class, () -> split.read(_ -> fail("rows were read")));
    assertEquals(Refusal.Kind.FORBIDDEN, refusal.kind());
  }

  /** There the secret has a path inside the allowed folder. */
  @Test
  void aLinkIntoAnotherMountNamespaceIsNotFollowed(@TempDir Path outside) throws Exception {
    Files.writeString(outside.resolve("secret"), ROW);
    String script = "exec unshare -rm sh -c 'mount --bind \"$0\" \"$1\" && echo && read _' \"$@\"";
    Process analyst =
        new ProcessBuilder("sh", "-c", script, "sh", outside.toString(), folder.toString()).start();
    try {
      assumeTrue(
          analyst.getInputStream().read() >= 0,
          "needs unshare, and leave to make a mount namespace");
      Files.createSymbolicLink(
          folder.resolve("a.facts"),
          Path.of("/proc/" + analyst.pid() + "/root" + folder.resolve("secret")));
      assertEquals(Refusal.Kind.FORBIDDEN, assertThrows(Refusal.class, this::cut).kind());
    } finally {
      analyst.destroy();
    }
  }

  @Test
  void aFileThatChangesBetweenTasksIsComparedAgain() throws IOException {
    write("a", ROW, 0);
    LoadApi.Task task = cut().getFirst();
    LoadTaskPlanner second = node("second:1");
    second.reader().open(task).read(_ -> {});
    write("a", ROW, 1);
    second.reader().open(task).read(_ -> {});
    write("a", OTHER_ROW, 2);
    Refusal refusal = assertThrows(Refusal.class, () -> second.reader().open(task));
    assertTrue(refusal.toString().contains("differ in content"), refusal::toString);
  }

  @Test
  void aRefusalDoesNotNameFilesBeyondALink(@TempDir Path outside) throws IOException {
    Files.writeString(outside.resolve("private-name"), ROW);
    Files.createSymbolicLink(folder.resolve("link"), outside);
    Refusal refusal = assertThrows(Refusal.class, () -> open("filename=\"link/*\"", "x: number"));
    assertFalse(refusal.toString().contains("private-name"), refusal::toString);
  }

  @Test
  void norThoseOfALinkedFolderOfParquet(@TempDir Path outside) throws IOException {
    Files.createSymbolicLink(folder.resolve("r.parquet"), outside);
    Files.createFile(outside.resolve("private.parquet"));
    Refusal ofFile = assertThrows(Refusal.class, () -> open("nan=0", "x: number"));
    Files.createSymbolicLink(outside.resolve("private=loop"), outside);
    Refusal ofLoop = assertThrows(Refusal.class, () -> open("nan=0", "x: number"));
    assertFalse((ofFile + " " + ofLoop).contains("private"));
  }

  /** Otherwise a virtual dataset would take a namesake beside it for a source that was moved. */
  @Test
  void aFileThatMayNotBeReadIsNotTakenToBeAbsent(@TempDir Path outside) throws IOException {
    AllowedFolders allowed = AllowedFolders.of(List.of(folder), Optional.empty());
    assertTrue(allowed.lacks(folder.toRealPath().resolve("a")));
    assertFalse(allowed.lacks(outside.resolve("a")));
    assertFalse(allowed.lacks(Files.createFile(outside.resolve("a"))));
  }

  @Test
  void aLinkGivesItsOwnName() throws IOException {
    write("halo_000", ROW, 0);
    Files.createSymbolicLink(folder.resolve("halo_099.txt"), folder.resolve("halo_000.facts"));
    AtomicLong snapshot = new AtomicLong();
    open("filename=\"*.txt\", columns=\"@name[0]:0\"", "snapshot: number, x: number")
        .read(block -> snapshot.set(block.columns()[0][0]));
    assertEquals(99, snapshot.get());
  }

  @Test
  void aBackupsFileMayGiveAnyNumberOfBlocks() throws IOException {
    Schema schema = Schema.of(RelationSchema.ofNumbers("r", "x"));
    BackupApi.Manifest manifest =
        new BackupApi.Manifest(
            1,
            "id",
            null,
            "sky",
            List.of(new BackupApi.Relation(schema, 1)),
            List.of(new BackupApi.DataFile("r", "r-000000.parquet", 1, 1, "0")));
    Files.write(folder.resolve("backup.json"), Json.encode(manifest));
    LoadTaskPlanner node = node("first:1");
    LoadApi.Task task = node.plan(new BackupApi.Restore(folder.toString())).tasks().getFirst();
    assertEquals(
        LoadTask.MAX_SPLITS * LoadTask.BLOCKS_PER_SPLIT, node.reader().open(task).mostBlocks());
  }

  private LoadTaskReader.Split open(String options, String columns) throws IOException {
    ProgramText schema =
        new ProgramText("r.dl", ".decl r(%s) .input r(%s)".formatted(columns, options));
    LoadTaskPlanner node = node("first:1");
    return node.reader()
        .open(
            node.plan(new LoadApi.ServerFiles(schema, folder.toString(), false))
                .tasks()
                .getFirst());
  }

  private void write(String name, String text, long second) throws IOException {
    Path file = Files.writeString(folder.resolve(name + ".facts"), text);
    Files.setLastModifiedTime(file, FileTime.from(Instant.ofEpochSecond(second)));
  }

  private List<LoadApi.Task> cut() throws IOException {
    return cut(false);
  }

  private List<LoadApi.Task> cut(boolean everyByte) throws IOException {
    ProgramText schema =
        new ProgramText("r.dl", ".decl r(x: number)\n.input r(filename=\"*.facts\")");
    return node("first:1")
        .plan(new LoadApi.ServerFiles(schema, folder.toString(), everyByte))
        .tasks();
  }

  private long run(List<LoadApi.Task> tasks) throws IOException {
    LoadTaskPlanner second = node("second:1");
    AtomicLong rows = new AtomicLong();
    tasks.forEach(task -> second.reader().open(task).read(block -> rows.addAndGet(block.rows())));
    return rows.get();
  }

  private void assertRefused(List<LoadApi.Task> tasks, String words) throws IOException {
    LoadTaskPlanner second = node("second:1");
    for (LoadApi.Task task : tasks) {
      Refusal refusal = assertThrows(Refusal.class, () -> second.reader().open(task));
      assertEquals(Refusal.Kind.FAILED, refusal.kind());
      assertTrue(refusal.toString().contains(words), refusal::toString);
    }
  }

  private LoadTaskPlanner node(String address) throws IOException {
    return new LoadTaskPlanner(
        new NodeId(address), AllowedFolders.of(List.of(folder), Optional.empty()));
  }
}
