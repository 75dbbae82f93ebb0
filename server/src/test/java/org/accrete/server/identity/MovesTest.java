package org.accrete.server.identity;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.server.process.CoordinatorRecord;
import org.accrete.server.process.DataFolder;
import org.accrete.server.security.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class MovesTest {
  private static final NodeId A = new NodeId("a:1");
  private static final NodeId B = new NodeId("b:1");

  private final Path root;
  private final Moves moves;

  MovesTest(@TempDir Path root) throws IOException {
    this.root = root;
    moves = new Moves(credentials("keys"));
    ClusterCreation.init(root.resolve("data"), moves.credentials(), List.of(A, B), false);
  }

  @Test
  void nodesKeepTheirNamesAndMaySwapTheirLaterAddresses() throws IOException {
    AddressBook first = moves.add(Map.of("a:1", "c:1", "b:1", "d:1"));
    AddressBook second = moves.add(Map.of("c:1", "d:1", "d:1", "c:1"));
    assertEquals(second, moves.latest());
    assertEquals(List.of("d:1", "c:1"), List.of(second.addressOf(A), second.addressOf(B)));
    assertEquals(List.of(A, B), List.of(second.nodeAt("d:1"), second.nodeAt("b:1")));
    assertNotEquals(first.key(), second.key());
  }

  @Test
  void noAddressStandsForTwoNodes() throws IOException {
    assertRefused("both", () -> moves.add(Map.of("a:1", "c:1", "b:1", "c:1")));
    assertRefused("both", () -> moves.add(Map.of("a:1", "b:1", "b:1", "c:1")));
    moves.add(Map.of("typo:1", "c:1"));
    assertRefused("both", () -> moves.add(Map.of("a:1", "c:1")));
    assertRefused("two addresses", () -> moves.add(Map.of("typo:1", "d:1", "c:1", "e:1")));
    assertEquals(A, moves.add(Map.of("a:1", "c:1", "typo:1", "typo:1")).nodeAt("c:1"));
  }

  @Test
  void renamedCredentialsTakeAMoveAndCopiedOnesDoNot() throws IOException {
    copy("keys", "copy");
    Files.move(root.resolve("keys"), root.resolve("renamed"));
    assertRefused("a copy", () -> new Moves(credentials("copy")).add(Map.of("a:1", "c:1")));
    assertEquals(1, new Moves(credentials("renamed")).add(Map.of("a:1", "c:1")).number());
  }

  /** As {@code cp -al} makes it. */
  @Test
  void aCopyOfHardLinksTakesNoMove() throws IOException {
    Path clone = Files.createDirectory(root.resolve("clone"));
    for (String name : List.of("secret", "origin")) {
      Files.createLink(clone.resolve(name), root.resolve("keys").resolve(name));
    }
    assertRefused("a copy", () -> new Moves(credentials("clone")).add(Map.of("a:1", "c:1")));
    assertEquals(1, moves.add(Map.of("a:1", "c:1")).number());
  }

  /** An image of a disk has the inodes that its {@code origin} records, as this copy is made to. */
  @Test
  void anImageThatIsMountedBesideItsOriginalTakesNoMove() throws IOException {
    copy("keys", "image");
    Path origin = root.resolve("image/origin");
    String place = Files.readAllLines(origin).getLast();
    Files.delete(origin);
    credentials("image").claimOriginal();
    Files.write(origin, List.of(Files.readAllLines(origin).getFirst(), place));
    assertRefused("a copy", () -> new Moves(credentials("image")).add(Map.of("a:1", "c:1")));
    assertEquals(1, moves.add(Map.of("a:1", "c:1")).number());
  }

  @Test
  void aLeaderSeesAMoveBeforeItAcknowledgesAChange() throws IOException {
    AtomicBoolean stopped = new AtomicBoolean();
    try (MoveFence fence =
            new MoveFence(moves.credentials(), moves.latest(), () -> stopped.set(true));
        DataFolder data = open("data");
        CoordinatorRecord record =
            new CoordinatorRecord(data, moves.credentials().folder(), A, fence::check)) {
      record.sync().join();
      assertFalse(stopped.get());
      moves.add(Map.of("a:1", "c:1"));
      var _ = record.sync();
    }
    assertTrue(stopped.get());
  }

  @Test
  void aNodeThatWasLeftRunningThroughARecoveryStops() throws IOException {
    AtomicBoolean stopped = new AtomicBoolean();
    Credentials keys = moves.credentials();
    try (MoveFence fence = new MoveFence(keys, moves.latest(), () -> stopped.set(true))) {
      Path data = root.resolve("data");
      Survivor survivor = Survivor.read(data, keys.lineage()).orElseThrow();
      ClusterCreation.recover(survivor, data, keys, List.of(A, B));
      assertThrows(IOException.class, fence::check);
    }
    assertTrue(stopped.get());
  }

  @Test
  void aCopyThatWasStartedBeforeTheMoveIsStillACopy() throws IOException {
    copy("keys", "own");
    enter("data", "own", "a:1");
    copy("data", "clone");
    enter("clone", "own", "c:1");
    moves.add(Map.of("a:1", "c:1"));
    assertRefused("is a copy", () -> enter("clone", "keys", "c:1"));
    enter("data", "keys", "c:1");
    assertRefused("copy them again", () -> enter("data", "own", "a:1"));
  }

  @Test
  void aCopyThatHasTakenItsOriginalsPlaceMayMove() throws IOException {
    copy("keys", "own");
    enter("data", "own", "a:1");
    copy("data", "restored");
    enter("restored", "own", "a:1");
    moves.add(Map.of("a:1", "c:1"));
    enter("restored", "keys", "c:1");
    assertRefused("copy them again", () -> enter("restored", "own", "a:1"));
  }

  /** Credentials that are older than {@code accrete move} do not say which is the original. */
  @Test
  void aFolderFollowsOnlyOneOfTwoSequencesOfMoves() throws IOException {
    Files.delete(root.resolve("keys/origin"));
    copy("keys", "twin");
    moves.add(Map.of("a:1", "c:1"));
    enter("data", "keys", "c:1");
    new Moves(credentials("twin")).add(Map.of("a:1", "d:1"));
    new Moves(credentials("twin")).add(Map.of("a:1", "e:1"));
    assertRefused("copy them again", () -> enter("data", "twin", "e:1"));
  }

  private void enter(String data, String keys, String address) throws IOException {
    try (DataFolder folder = open(data)) {
      MoveMarker.enter(folder, credentials(keys), new Moves(credentials(keys)).latest(), address);
    }
  }

  private DataFolder open(String data) throws IOException {
    return ClusterCreation.open(root.resolve(data), moves.credentials().lineage());
  }

  private Credentials credentials(String name) {
    return new Credentials(root.resolve(name));
  }

  private void copy(String from, String to) throws IOException {
    try (Stream<Path> files = Files.walk(root.resolve(from))) {
      for (Path file : files.toList()) {
        Files.copy(file, root.resolve(to).resolve(root.resolve(from).relativize(file)));
      }
    }
  }

  private static void assertRefused(String reason, Executable attempt) {
    String message = String.valueOf(assertThrows(IOException.class, attempt).getMessage());
    assertTrue(message.contains(reason), message);
  }
}
