package org.accrete.server.backup;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Schema;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.server.FileEvents;
import org.accrete.server.security.AllowedFolders;
import org.accrete.server.security.OwnerOnly;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ann backs up one row into the folder {@code monday}, and Eve tries to do harm. */
class BackupFolderTest {
  private final Path outside;
  private Path monday;
  private final AllowedFolders allowed;
  private final BackupApi.Target target;
  private RelationSchema schema = RelationSchema.ofNumbers("halo", "id", "mass");

  BackupFolderTest(@TempDir Path folder) throws IOException {
    Path root = Files.createDirectory(folder.resolve("backups"));
    outside = Files.createDirectory(folder.resolve("outside"));
    monday = root.resolve("monday");
    allowed = AllowedFolders.of(List.of(), Optional.of(root));
    target = new BackupApi.Target("x", monday.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"incomplete-x", "incomplete-x@eve", "backup.json"})
  void noBackupBeginsInsideAnother(String name) throws IOException {
    BackupApi.Target inner = new BackupApi.Target("y", monday.resolve(name).toString());
    BackupFolder.claim(allowed, target, "ann");
    assertThrows(Refusal.class, () -> BackupFolder.claim(allowed, inner, "eve"));
    commit(write("ann", 1));
    assertThrows(Refusal.class, () -> BackupFolder.claim(allowed, inner, "eve"));
    assertEquals(List.of("backup.json", "halo-000000.parquet"), names(monday));
  }

  @Test
  void aFinishedBackupIsNotWrittenEvenWithAMarker() throws IOException {
    backUp();
    Files.createFile(monday.resolve("incomplete-x@eve"));
    assertThrows(Refusal.class, () -> write("eve", 666));
    assertEquals(List.of(1L, 2L), restore());
  }

  @Test
  void otherUsersCannotReadABackup() throws IOException {
    backUp();
    assertEquals(OwnerOnly.FOLDER.value(), Files.getPosixFilePermissions(monday));
    for (String file : List.of("backup.json", "halo-000000.parquet")) {
      assertEquals(OwnerOnly.FILE.value(), Files.getPosixFilePermissions(monday.resolve(file)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0=5", "id=5", "column0=5", "column=0=5"})
  void theNameOfItsFolderIsNoColumn(String name) throws IOException {
    backUp();
    monday = Files.move(monday, monday.resolveSibling(name));
    assertEquals(List.of(1L, 2L), restore());
  }

  @Test
  void anOldBackupIsClosedAndANewOneStaysAsItsOperatorLeftIt() throws IOException {
    backUp();
    var open = PosixFilePermissions.fromString("rwxr-xr-x");
    Files.setPosixFilePermissions(monday, open);
    OldBackups.close(allowed);
    assertEquals(open, Files.getPosixFilePermissions(monday));

    Path manifest = monday.resolve("backup.json");
    Files.writeString(manifest, Files.readString(manifest).replaceFirst(",\"crc32\":\\d+", ""));
    OldBackups.close(allowed);
    assertEquals(OwnerOnly.FOLDER.value(), Files.getPosixFilePermissions(monday));
  }

  @Test
  void theNameOfABackupIsSynced() throws IOException {
    List<String> synced =
        FileEvents.paths("jdk.FileForce", outside, () -> assertDoesNotThrow(this::backUp));
    assertTrue(synced.contains(monday.resolve("..").toRealPath() + "/."), synced.toString());
  }

  @Test
  void anAttemptBelongsToItsAnalyst() throws IOException {
    BackupFolder.claim(allowed, target, "ann");
    assertThrows(Refusal.class, () -> BackupFolder.claim(allowed, target, "eve"));
    assertThrows(Refusal.class, () -> write("eve", 666));
  }

  @Test
  void eachStepMayBeRepeatedButNoFileIsReplaced() throws IOException {
    BackupFolder.claim(allowed, target, "ann");
    BackupFolder.claim(allowed, target, "ann");
    BackupApi.DataFile file = write("ann", 1);
    assertEquals(file, write("ann", 1));
    assertThrows(Refusal.class, () -> write("ann", 666));
    BackupApi.Manifest manifest = commit(file);
    // As if the node had died before it removed the marker, and synced.
    Path marker = Files.createFile(monday.resolve("incomplete-x@ann"));
    assertEquals(manifest, commit(file));
    assertFalse(Files.exists(marker));
    assertEquals(List.of(1L, 2L), restore());
  }

  @ParameterizedTest
  @ValueSource(strings = {"incomplete-x", "incomplete-x@eve"})
  void aLinkIsNoMarker(String name) throws IOException {
    Path precious = Files.writeString(outside.resolve("precious"), "rows");
    Files.createSymbolicLink(Files.createDirectory(monday).resolve(name), precious);
    assertThrows(Refusal.class, () -> BackupFolder.claim(allowed, target, "eve"));
    assertThrows(Refusal.class, () -> write("eve", 666));
    assertEquals("rows", Files.readString(precious));
  }

  @Test
  void aFolderThatIsSwappedForALinkIsNotFollowed() throws IOException {
    BackupFolder.claim(allowed, target, "eve");
    Files.createFile(outside.resolve("incomplete-x@eve"));
    try (BackupFolder folder = BackupFolder.open(allowed, target, "eve")) {
      Files.move(monday, monday.resolveSibling("aside"));
      Files.createSymbolicLink(monday, outside);
      folder.write(schema, schema.relation(), 0, List.of(row(1)).iterator());
    }
    assertThrows(Refusal.class, () -> write("eve", 666));
    assertEquals(List.of("incomplete-x@eve"), names(outside));
  }

  @ParameterizedTest
  @CsvSource({"id, Pos.x", "1, 0", "1, 2", "id, @x", "id, ''", "a:b, 'c,d'", "z, Z", "a, a"})
  void columnsOfAnyNamesAreRestored(String first, String second) throws IOException {
    schema = RelationSchema.ofNumbers("halo", first, second);
    backUp();
    assertEquals(List.of(1L, 2L), restore());
  }

  @Test
  void aRelationsNameMayBeLongerThanAFiles() throws IOException {
    schema = RelationSchema.ofNumbers("r".repeat(255), "id", "mass");
    backUp();
    assertEquals(List.of(1L, 2L), restore());
  }

  /** A block that was stored would count, if another node then read the right file. */
  @Test
  void noRowOfAWrongFileIsHandedOn() throws IOException {
    BackupFolder.claim(allowed, target, "ann");
    Path file = monday.resolve(write("ann", 1001).name());
    byte[] wrong = Files.readAllBytes(file);
    Files.delete(file);
    assertEquals(wrong.length, commit(write("ann", 1002)).files().getFirst().bytes());
    Files.write(file, wrong);
    RowSource source = BackupReader.open(monday, allowed).getFirst();
    List<RowBlock> blocks = new ArrayList<>();
    InputError error = assertThrows(InputError.class, () -> source.readAll(blocks::add));
    assertTrue(error.toString().contains("not those that were backed up"), error::toString);
    assertEquals(0, blocks.size());
  }

  @Test
  void aManifestWithAnyBitOfItsDescriptionFlippedIsRefused() throws IOException {
    backUp();
    Path file = monday.resolve("backup.json");
    byte[] json = Files.readAllBytes(file);
    int end = Files.readString(file).indexOf(",\"crc32\"");
    assertTrue(end > 0);
    for (int bit = 0; bit < 8 * end; bit++) {
      byte[] damaged = json.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(file, damaged);
      assertThrows(InputError.class, this::restore);
    }
  }

  @Test
  void aCommitThatItsRepeatOvertakesSucceedsToo() throws IOException {
    BackupFolder.claim(allowed, target, "ann");
    BackupApi.DataFile rows = write("ann", 1);
    byte[] recipe = {'{', '}'};
    try (BackupFolder slow = BackupFolder.open(allowed, target, "ann")) {
      BackupApi.Manifest first = commit(rows);
      slow.writeRecipe(
          new BackupApi.RecipeFile(1, 2, BackupReader.checksum(recipe), List.of()), recipe);
      assertEquals(first, commit(rows));
    }
    assertEquals(List.of("backup.json", "halo-000000.parquet"), names(monday));
  }

  private void backUp() throws IOException {
    BackupFolder.claim(allowed, target, "ann");
    commit(write("ann", 1));
  }

  private RowBlock row(long id) {
    return new RowBlock(schema.types(), new long[][] {{id}, {2}}, 1, new SymbolDictionary());
  }

  private BackupApi.DataFile write(String analyst, long id) throws IOException {
    try (BackupFolder folder = BackupFolder.open(allowed, target, analyst)) {
      return folder.write(schema, schema.relation(), 0, List.of(row(id)).iterator());
    }
  }

  private BackupApi.Manifest commit(BackupApi.DataFile file) throws IOException {
    List<BackupApi.Relation> relations = List.of(new BackupApi.Relation(Schema.of(schema), 1));
    try (BackupFolder folder = BackupFolder.open(allowed, target, "ann")) {
      return folder.commit(new BackupApi.Commit(target, "sky", relations, List.of(file)));
    }
  }

  private List<Long> restore() {
    List<Long> values = new ArrayList<>();
    BackupReader.open(monday, allowed)
        .getFirst()
        .readAll(block -> Stream.of(block.columns()).forEach(column -> values.add(column[0])));
    return values;
  }

  private static List<String> names(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> String.valueOf(file.getFileName())).sorted().toList();
    }
  }
}
