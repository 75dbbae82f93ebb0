package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.accrete.client.ApiRequest;
import org.accrete.client.HttpTransport;
import org.accrete.client.PositionMemory;
import org.accrete.client.RequestAttempt;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.HttpReply;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.server.ServerSettings.Encryption;
import org.accrete.server.security.Credentials;
import org.accrete.workloads.GeneratorSpec;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Coordinators are started on wrong folders, and no node runs that has a right one. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(300)
class WrongStartTest {
  @TempDir Path root;

  @Test
  void aLoneCoordinatorOnAnOldFolderServesOnlyOnTheOperatorsWord() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 1, Encryption.OFF_LOOPBACK)) {
      load(nodes, "early");
      copyFolders(nodes, 1, "old");
      load(nodes, "precious");
      nodes.stop(0);
      startOn(nodes, 1, "old");
      awaitRefusal(nodes, 1, "old folders");

      nodes.stop(0);
      Files.deleteIfExists(nodes.folder(0).resolve("last-seen"));
      nodes.start(0);
      awaitRefusal(nodes, 1, "old folders");

      nodes.stop(0);
      nodes.recover(0);
      nodes.start(0);
      assertEquals(List.of("early"), datasets(nodes));
    }
  }

  /** The folder that was given up has got further than the one that went on from the backup. */
  @Test
  void norDoesOneOnTheFolderThatARestoreGaveUp() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 1, Encryption.OFF_LOOPBACK)) {
      load(nodes, "early");
      copyFolders(nodes, 1, "backup");
      for (int each = 0; each < 8; each++) {
        load(nodes, "abandoned" + each);
      }
      stopAndCopy(nodes, 1, "abandoned");
      Files.delete(root.resolve("backup0/last-seen"));
      startOn(nodes, 1, "backup");
      awaitRefusal(nodes, 1, "old folders");
      nodes.stop(0);
      nodes.recover(0);
      nodes.start(0);
      load(nodes, "precious");
      stopAndCopy(nodes, 1, "right");

      startOn(nodes, 1, "abandoned");
      awaitRefusal(nodes, 1, "has no log");

      nodes.stop(0);
      startOn(nodes, 1, "right");
      assertEquals(List.of("early", "precious"), datasets(nodes));
    }
  }

  @Test
  void threeOnOldFoldersWaitForTheRightOnes() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 3, Encryption.OFF_LOOPBACK)) {
      copyFolders(nodes, 3, "old");
      load(nodes, "precious");
      stopAndCopy(nodes, 3, "right");
      startOn(nodes, 3, "old");
      awaitRefusal(nodes, 3, "old folders");

      stopAndCopy(nodes, 3, "wrong");
      startOn(nodes, 3, "right");
      assertEquals(List.of("precious"), datasets(nodes));
    }
  }

  @Test
  void foundersThatNobodyContradicts() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 3, Encryption.OFF_LOOPBACK)) {
      load(nodes, "precious");
      stopAndCopy(nodes, 3, "right");
      FileUtils.deleteFully(root.resolve("credentials/founded"));
      for (int node = 0; node < 3; node++) {
        FileUtils.deleteFully(nodes.folder(node));
        nodes.start(node);
      }
      awaitRefusal(nodes, 3, "accrete init");

      stopAndCopy(nodes, 3, "wrong");
      startOn(nodes, 3, "right");
      assertEquals(List.of("precious"), datasets(nodes));
    }
  }

  /** The token is signed as a node would sign it whose clock was thousands of years ahead. */
  @Test
  void aTokenThatARestoreTookFromTheLogIsRevokedThoughAFastClockMadeIt() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 1, Encryption.OFF_LOOPBACK)) {
      String operator = nodes.operator();
      String ada =
          new Credentials(root.resolve("credentials"))
              .tokens()
              .mint("ada", Optional.empty(), 900_000_000_000_000_000L);
      assertEquals(200, nodes.send(0, ada, "GET", "/api/v1/datasets", new byte[0]).status());
      nodes.stop(0);
      nodes.recover(0);
      nodes.start(0);
      nodes.awaitReady();
      for (String token : List.of(operator, ada)) {
        assertEquals(401, nodes.send(0, token, "GET", "/api/v1/datasets", new byte[0]).status());
      }
    }
  }

  /** A link to nowhere cannot be written through, whoever runs the test. */
  @Test
  void aCoordinatorThatCannotKeepARecordStillServesItsCluster() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 1, Encryption.OFF_LOOPBACK)) {
      load(nodes, "precious");
      stopAndCopy(nodes, 1, "right");
      Path records = root.resolve("credentials/founded");
      FileUtils.deleteFully(records);
      Files.createSymbolicLink(records, root.resolve("unmounted/founded"));
      FileUtils.deleteFully(nodes.folder(0));
      nodes.start(0);
      awaitRefusal(nodes, 1, "has no log");

      nodes.stop(0);
      startOn(nodes, 1, "right");
      load(nodes, "second");
      assertEquals(List.of("precious", "second"), datasets(nodes));
    }
  }

  /** Its folder, its credentials and its records are all put back, so only a client can tell. */
  @Test
  void aMachineThatIsRestoredWholeRefusesAClientThatHasSeenMore() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 1, Encryption.OFF_LOOPBACK)) {
      copyFolders(nodes, 1, "old");
      load(nodes, "precious");
      assertEquals(200, askRemembering(nodes, "GET", "datasets").status());
      nodes.stop(0);
      FileUtils.deleteFully(root.resolve("credentials/founded"));
      startOn(nodes, 1, "old");
      for (int each = 0; each < 4; each++) {
        load(nodes, "other" + each);
      }

      assertEquals(200, askRemembering(nodes, "GET", "cluster").status());
      for (HttpReply reply :
          List.of(
              askRemembering(nodes, "GET", "datasets"),
              askRemembering(nodes, "GET", "queries/1"),
              askRemembering(nodes, "POST", "datasets/other0/tags/v1"))) {
        String text = InProcessCluster.text(reply);
        assertTrue(text.contains("this client has seen decisions"), text);
      }
      ExpectedFailure.of(
          "bugs/two-histories.md",
          "but was: <200>",
          () ->
              assertEquals(
                  503,
                  nodes
                      .send(0, nodes.operator(), "GET", "/api/v1/datasets", new byte[0])
                      .status()));
    }
  }

  /** The credentials of release 0.1 name no cluster. */
  @Test
  void aLoneHostOfAnEarlyClusterServesOnlyOnceItIsSaidNeverToHaveGrown() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 1, Encryption.OFF_LOOPBACK)) {
      load(nodes, "early");
      nodes.stop(0);
      Path secret = root.resolve("credentials/secret");
      Files.write(secret, Files.readAllLines(secret).subList(0, 1));
      nodes.start(0);
      awaitRefusal(nodes, 1, "one-host");

      Files.createFile(root.resolve("credentials/one-host"));
      assertEquals(List.of("early"), datasets(nodes));
    }
  }

  /** A move could be recorded in the credentials while this node cannot see them. */
  @Test
  void noChangeIsAcknowledgedWhileTheCredentialsAreUnmounted() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 1, Encryption.OFF_LOOPBACK)) {
      load(nodes, "early");
      Path mountPoint = root.resolve("credentials");
      Files.move(mountPoint, root.resolve("volume"));
      HttpReply reply =
          nodes.sendOnce(
              0, nodes.operator(), "POST", "/api/v1/datasets/early/tags/v1", new byte[0]);
      assertEquals(503, reply.status(), InProcessCluster.text(reply));
      awaitRefusal(nodes, 1, "cannot use its credentials");

      Files.move(root.resolve("volume"), mountPoint);
      load(nodes, "later");
      assertEquals(List.of("early", "later"), datasets(nodes));
    }
  }

  /** As a new process of one user does. */
  private HttpReply askRemembering(InProcessCluster nodes, String method, String path) {
    HttpTransport transport =
        new HttpTransport(
            nodes.operator(),
            Optional.empty(),
            PositionMemory.in(root.resolve("seen"), nodes.operator()));
    ApiRequest request =
        new ApiRequest(
            method, "/api/v1/" + path, "application/json", new byte[0], Duration.ZERO, false);
    CompletableFuture<HttpReply> reply = new CompletableFuture<>();
    var _ =
        RequestAttempt.start(attempt -> {
          try {
            reply.complete(transport.exchange(nodes.address(0), request, attempt));
          } catch (IOException e) {
            reply.completeExceptionally(e);
          }
        });
    return reply.join();
  }

  /** No coordinator may answer, and each must come to know the reason. */
  private static void awaitRefusal(InProcessCluster nodes, int count, String reason)
      throws Exception {
    Set<Integer> explained = new HashSet<>();
    for (int node = 0; explained.size() < count; node = (node + 1) % count) {
      HttpReply reply =
          nodes.sendOnce(node, nodes.operator(), "GET", "/api/v1/datasets", new byte[0]);
      assertEquals(503, reply.status(), InProcessCluster.text(reply));
      if (InProcessCluster.text(reply).contains(reason)) {
        explained.add(node);
      }
    }
  }

  private void copyFolders(InProcessCluster nodes, int count, String name) throws Exception {
    stopAndCopy(nodes, count, name);
    startOn(nodes, count, name);
  }

  private void stopAndCopy(InProcessCluster nodes, int count, String name) throws Exception {
    for (int node = 0; node < count; node++) {
      nodes.stop(node);
      TestFolders.copy(nodes.folder(node), root.resolve(name + node));
    }
  }

  private void startOn(InProcessCluster nodes, int count, String name) throws Exception {
    for (int node = 0; node < count; node++) {
      TestFolders.replace(nodes.folder(node), root.resolve(name + node));
      nodes.start(node);
    }
  }

  private static void load(InProcessCluster nodes, String dataset) throws Exception {
    nodes.awaitReady();
    nodes
        .client()
        .load(dataset, false, (_, _) -> {})
        .generate(new GeneratorSpec("graph", 1, 100, Map.of()));
  }

  private static List<String> datasets(InProcessCluster nodes) throws Exception {
    nodes.awaitReady();
    return nodes.client().datasets().stream().map(DatasetInfo::name).toList();
  }
}
