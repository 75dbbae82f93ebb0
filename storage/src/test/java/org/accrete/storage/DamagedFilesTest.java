package org.accrete.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.core.table.Part;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.storage.files.PartFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No file is deleted for failing a check, and what is left of a part is put together again. */
class DamagedFilesTest {
  private static final int BODY_BYTES = 3_000;
  private static final int WHOLE_BYTE = 0xFF;

  @TempDir Path folder;
  private StorageCluster cluster;
  private Part part;

  @BeforeEach
  void commitOneTableFile() throws IOException {
    cluster = new StorageCluster(folder, 7, "a", "b", "c", "d");
    part = cluster.commit(cluster.inventTable(BODY_BYTES, 0));
  }

  @Test
  void copiesThatAreDamagedInDifferentBlocksMendEachOther() throws IOException {
    loseParity();
    cluster.loss = 0.1;
    disk(0).flip(part, 690, WHOLE_BYTE);
    disk(1).flip(part, 2_000, WHOLE_BYTE);
    restart(0, 1);
    cluster.runFor(30);
    assertEquals(List.of(0, 1), cluster.holders(part));
  }

  @Test
  void soDoThoseThatAreNoLongerPlacedWhereTheyLie() throws IOException {
    loseParity();
    disk(0).flip(part, 1_000, WHOLE_BYTE);
    disk(1).flip(part, 300, WHOLE_BYTE);
    Files.write(disk(1).file(part), Arrays.copyOf(Files.readAllBytes(disk(1).file(part)), 1_500));
    cluster.place(2, 3);
    cluster.runFor(60);
    assertEquals(List.of(2, 3), cluster.holders(part));
    assertEquals(List.of(), disk(0).list("parts"));
    assertEquals(List.of(), disk(1).list("parts"));
  }

  @Test
  void aFlippedBitInTheLastCopyIsCorrected() throws IOException {
    loseParity();
    disk(0).corrupt(part);
    cluster.node(1).kill();
    cluster.place(0, 2);
    cluster.runFor(10);
    assertEquals(List.of(0, 1, 2), cluster.holders(part));
  }

  @Test
  void aLastCopyThatCannotBeMendedIsKeptUntilTheOtherReturns() throws IOException {
    loseParity();
    disk(0).flip(part, 690, WHOLE_BYTE);
    byte[] damaged = Files.readAllBytes(disk(0).file(part));
    cluster.node(1).kill();
    cluster.place(0, 2);
    cluster.runFor(100);
    assertEquals(Set.of(part), cluster.node(0).storage.report().unavailable());
    cluster.place(2, 3);
    cluster.runFor(100);
    assertArrayEquals(damaged, Files.readAllBytes(disk(0).file(part)));

    disk(1).flip(part, 2_000, WHOLE_BYTE);
    restart(1);
    cluster.runFor(60);
    assertEquals(List.of(2, 3), cluster.holders(part));
  }

  @Test
  void heavyRotAndThenTheLossOfTheOtherMachine() throws IOException {
    disk(0).flip(part, 690, WHOLE_BYTE);
    cluster.node(1).kill();
    cluster.place(0, 2);
    cluster.runFor(100);
    assertTrue(cluster.holders(part).contains(2), "the part is lost");
  }

  @Test
  void rotBeyondItsParityAndThenTheLossOfTheOtherMachine() throws IOException {
    Part large = cluster.inventTable(20_000, 0);
    cluster.irreplaceable.add(large.table());
    cluster.placeWithCold(0, 1, 3);
    cluster.commit(large);
    cluster.runUntil(() -> cluster.holders(large).size() == 3);
    disk(0).flip(large, 690, WHOLE_BYTE);
    disk(0).flip(large, 690 + 2 * FlakyDisk.PAGE_BYTES, WHOLE_BYTE);
    cluster.node(1).kill();
    cluster.placeWithCold(0, 2, 3);
    cluster.runFor(100);

    assertTrue(cluster.holders(large).containsAll(List.of(0, 2, 3)), "the part is lost");
  }

  /** An answer has two copies, as has a load whose third is still to be made. */
  @Test
  void theSameWithTwoCopies() throws IOException {
    Part large = cluster.commit(cluster.inventTable(20_000, 0));
    disk(0).flip(large, 690, WHOLE_BYTE);
    disk(0).flip(large, 690 + 2 * FlakyDisk.PAGE_BYTES, WHOLE_BYTE);
    ExpectedFailure.of(
        "bugs/unread-rot.md", "expected: <[0, 1, 2]>", () -> assertSurvivesAlone(large));
  }

  @Test
  void aLastCopySurvivesAPageThatCannotBeRead() {
    Part large = cluster.commit(cluster.inventTable(20_000, 0));
    disk(0).badPages.put(PartFiles.name(large), 2L);
    assertSurvivesAlone(large);
  }

  @Test
  void andTheLossOfItsFooter() throws IOException {
    Part large = cluster.commit(cluster.inventTable(20_000, 0));
    Files.write(
        disk(0).file(large), Arrays.copyOf(Files.readAllBytes(disk(0).file(large)), 17_000));
    assertSurvivesAlone(large);
  }

  @Test
  void andABadPageBesideFlippedBitsInOthers() throws IOException {
    Part large = cluster.commit(cluster.inventTable(20_000, 0));
    disk(0).badPages.put(PartFiles.name(large), 2L);
    for (int at = 100; at < 16_000; at += FlakyDisk.PAGE_BYTES) {
      disk(0).flip(large, at, 1);
    }
    assertSurvivesAlone(large);
  }

  @Test
  void aFileFromBeforeThereWasParityGetsItAtTheStart() throws IOException {
    loseParity();
    restart(0);
    cluster.runFor(2);
    disk(0).flip(part, 690, WHOLE_BYTE);
    assertSurvivesAlone(part);
  }

  @Test
  void theScrubberRenewsParityThatHasRotted() throws IOException {
    disk(0).write(PartFiles.parityOf(PartFiles.name(part)), 500, cluster.bytes(part).asSlice(0, 9));
    cluster.runFor(35);
    disk(0).flip(part, 690, WHOLE_BYTE);
    assertSurvivesAlone(part);
  }

  @Test
  void andParityOnAPageThatCannotBeRead() throws IOException {
    disk(0).badPages.put(PartFiles.parityOf(PartFiles.name(part)), 0L);
    cluster.runFor(35);
    disk(0).flip(part, 690, WHOLE_BYTE);
    assertSurvivesAlone(part);
  }

  @Test
  void aPassingErrorDoesNotCostTheLastCopy() {
    disk(0).unreadable = true;
    cluster.node(1).kill();
    cluster.place(0, 2);
    cluster.runFor(3);
    disk(0).unreadable = false;
    cluster.place(2, 3);
    cluster.runFor(60);
    assertEquals(List.of(1, 2, 3), cluster.holders(part));
  }

  @Test
  void norBothCopiesIfItStrikesBothHolders() {
    List.of(0, 1).forEach(node -> disk(node).unreadable = true);
    restart(0, 1);
    cluster.runFor(100);
    List.of(0, 1).forEach(node -> disk(node).unreadable = false);
    cluster.runFor(5);
    assertEquals(List.of(0, 1), cluster.holders(part));
    assertEquals(Set.of(0), cluster.node(0).storage.report().completePartitions());
    assertEquals(Set.of(0), cluster.node(1).storage.report().completePartitions());
  }

  @Test
  void aFileThatIsOnlyInTheCacheIsNoCopy() {
    disk(1).hollow.add(PartFiles.name(part));
    restart(1);
    cluster.runUntil(() -> cluster.node(1).storage.report().completePartitions().contains(0));
    assertEquals(List.of(0, 1), cluster.holders(part));
  }

  @Test
  void theScrubberGetsThroughManySmallFilesAtItsPace() throws IOException {
    List<Part> parts = IntStream.range(0, 200).mapToObj(_ -> cluster.commit(10)).toList();
    disk(1).corrupt(parts.getLast());
    cluster.runFor(35);
    assertEquals(List.of(0, 1), cluster.holders(parts.getLast()));
  }

  @Test
  void draftsThatACrashLeftAreDeleted() throws IOException {
    disk(1).write(PartFiles.name(part) + ".new", 0, cluster.bytes(part).asSlice(0, 10));
    disk(1).write("parity/of-no-file", 0, cluster.bytes(part).asSlice(0, 10));
    restart(1);
    cluster.runFor(1);
    assertEquals(List.of(PartFiles.name(part)), disk(1).list("parts"));
    assertEquals(List.of(PartFiles.parityOf(PartFiles.name(part))), disk(1).list("parity"));
  }

  @Test
  void soIsTheParityOfAFileThatHasVanished() throws IOException {
    Part large = cluster.commit(cluster.inventTable(20_000, 0));
    cluster.node(1).kill();
    Files.delete(disk(0).file(large));
    cluster.runFor(60);
    cluster.place(2, 3);
    cluster.runFor(60);
    assertFalse(disk(0).list("parity").contains(PartFiles.parityOf(PartFiles.name(large))));
  }

  @Test
  void alsoIfNobodyTriesToFetchItAgain() throws IOException {
    Part uncommitted = cluster.invent(100);
    cluster.runUntil(cluster.publish(0, uncommitted)::isDone);
    Files.delete(disk(0).file(uncommitted));
    cluster.runFor(20);
    assertEquals(List.of(PartFiles.parityOf(PartFiles.name(part))), disk(0).list("parity"));
  }

  @Test
  void missingParityWaitsForRoomAndItsFileIsACopyMeanwhile() throws IOException {
    loseParity();
    disk(0).full = true;
    restart(0);
    cluster.runFor(35);
    assertEquals(List.of(), disk(0).list("parity"));
    assertEquals(Set.of(0), cluster.node(0).storage.report().completePartitions());

    disk(0).full = false;
    cluster.runFor(35);
    disk(0).flip(part, 690, WHOLE_BYTE);
    assertSurvivesAlone(part);
  }

  private void assertSurvivesAlone(Part damaged) {
    cluster.node(1).kill();
    cluster.place(0, 2);
    cluster.runFor(20);
    assertEquals(List.of(0, 1, 2), cluster.holders(damaged));
  }

  private void loseParity() throws IOException {
    disk(0).loseParity(part);
    disk(1).loseParity(part);
  }

  private FlakyDisk disk(int node) {
    return cluster.node(node).disk;
  }

  private void restart(int... nodes) {
    Arrays.stream(nodes).forEach(node -> cluster.node(node).restart());
    cluster.announce();
  }
}
