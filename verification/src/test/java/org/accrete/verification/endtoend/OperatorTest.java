package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starting, stopping and resizing clusters. One at a time, since each is several JVMs. */
class OperatorTest {
  private static final String SMALL = " --threads 1 --memory 512M";

  private final Shell shell;

  OperatorTest(@TempDir Path folder) throws IOException {
    shell = new Shell(folder);
    Roads.write(shell);
  }

  @AfterEach
  void stopCluster() throws Exception {
    shell.run("cluster stop");
  }

  @Test
  void aRestartKeepsDataSetsIndexesAndAnswers() throws Exception {
    shell.json("cluster start --dir cluster --nodes 3" + SMALL);
    shell.json("generate graph --rows 300k --dataset web --cluster-by to");
    JsonNode first = shell.json("query shortest-paths --dataset web");
    JsonNode datasets = shell.json("datasets");
    assertTrue(datasets.at("/datasets/0/indexes").asInt() > 0, datasets::toString);

    shell.json("cluster stop");
    shell.run("datasets").expect(3, "cannot reach");
    shell.json("cluster start --dir cluster");

    assertEquals(datasets, shell.json("datasets"));
    shell.json("fetch " + first.get("id").asText() + " -D out");
    assertEquals(
        first.at("/outputs/distance/rows").asInt(), shell.sortedLines("out/distance.csv").size());
    assertEquals(
        first.get("outputs"), shell.json("query shortest-paths --dataset web").get("outputs"));
    assertEquals(datasets, shell.json("datasets"));
  }

  @Test
  void startRevivesOnlyTheNodeThatIsDownEvenWithItsFolderGone() throws Exception {
    JsonNode before = shell.json("cluster start --dir cluster --nodes 3" + SMALL).get("nodes");
    loadRoads();
    ProcessHandle victim = ProcessHandle.of(before.get(0).get("pid").asLong()).orElseThrow();
    victim.destroyForcibly();
    shell.until("cluster status", now -> now.findValuesAsText("state").contains("down"));
    wipe(Path.of(before.get(0).get("data_dir").asText()));
    String address = before.get(0).get("id").asText();
    int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      shell.run("cluster start --dir cluster").expect(2, "port " + port + " is in use");
    }

    List<String> pids = shell.json("cluster start --dir cluster").findValuesAsText("pid");
    assertEquals(2, before.findValuesAsText("pid").stream().filter(pids::contains).count());
    shell.until("cluster status", now -> now.get("under_replicated").asInt() == 0);
    queryRoads();
  }

  @Test
  void aStartThatFailsLeavesNoNodeRunning() throws Exception {
    shell.write("cluster/node2", "a file where the node's folder should be");
    Shell.Result failed = shell.run("cluster start --dir cluster --nodes 3" + SMALL);
    assertTrue(failed.exitCode() != 0 && failed.err().contains("node2"), failed::toString);
    assertEquals(0, shell.json("cluster stop").get("stopped").asInt());
  }

  @Test
  void aNodeWhoseFolderVanishesWhileItRunsIsTakenOver() throws Exception {
    JsonNode nodes = shell.json("cluster start --dir cluster --nodes 3" + SMALL).get("nodes");
    shell.json("generate graph --rows 300k --dataset web");
    Files.move(Path.of(nodes.get(1).get("data_dir").asText()), shell.path("gone"));

    JsonNode without = shell.json("query shortest-paths --dataset web");
    assertEquals("down", shell.json("cluster status").at("/nodes/1/state").asText());
    shell.json("cluster start --dir cluster");
    assertEquals(
        without.get("outputs"), shell.json("query shortest-paths --dataset web").get("outputs"));
  }

  @Test
  void aLoadOnTwoHostsOutlivesTheDiskOfEither() throws Exception {
    shell.json("cluster start --dir cluster --nodes 2" + SMALL);
    loadRoads();
    JsonNode nodes = shell.json("cluster status").get("nodes");
    for (int lost = 0; lost < 2; lost++) {
      shell.json("cluster stop");
      Path gone = Path.of(nodes.get(lost).get("data_dir").asText());
      Path survivor = Path.of(nodes.get(1 - lost).get("data_dir").asText());
      wipe(gone);
      try (Stream<Path> log = Files.walk(survivor.resolve("consensus/log"))) {
        for (Path file : log.filter(Files::isRegularFile).toList()) {
          Path copy = gone.resolve(survivor.relativize(file));
          Files.createDirectories(copy.getParent());
          Files.copy(file, copy);
        }
      }
      shell.json("cluster start --dir cluster");
      shell.until("cluster status", now -> now.get("under_replicated").asInt() == 0);
      queryRoads();
    }
  }

  @Test
  void withNoQuorumAQueryIsStalledAndGoesOnWhenItReturns() throws Exception {
    JsonNode nodes = shell.json("cluster start --dir cluster --nodes 3" + SMALL).get("nodes");
    loadRoads();
    shell.write("endless.dl", ".decl n(min x: number) .output n n(0). n(x - 1) :- n(x).");
    String id = shell.json("query endless.dl --dataset roads --detach").get("id").asText();
    shell.until("status " + id, now -> now.at("/progress/pending").isNumber());
    for (int lost = 0; lost < 2; lost++) {
      ProcessHandle.of(nodes.get(lost).get("pid").asLong()).orElseThrow().destroyForcibly();
    }
    shell.run("status " + id).expect(3, "stalled", nodes.get(0).get("id").asText());

    shell.json("cluster start --dir cluster");
    shell.until("status " + id, now -> now.get("state").asText().equals("running"));
  }

  @Test
  void filesOverwrittenUnderARunningNodeAreNotUsed() throws Exception {
    JsonNode nodes = shell.json("cluster start --dir cluster --nodes 3" + SMALL).get("nodes");
    shell.json("generate graph --rows 300k --dataset web");
    JsonNode before = shell.json("query shortest-paths --dataset web");
    try (Stream<Path> files = Files.walk(Path.of(nodes.get(1).get("data_dir").asText(), "store"))) {
      for (Path part :
          files
              .filter(Files::isRegularFile)
              .filter(file -> file.toFile().length() > 10_000)
              .toList()) {
        FileTime modified = Files.getLastModifiedTime(part);
        try (FileChannel file = FileChannel.open(part, StandardOpenOption.WRITE)) {
          file.write(ByteBuffer.allocate(2_000), file.size() - 3_000);
        }
        Files.setLastModifiedTime(part, modified);
      }
    }
    assertEquals(
        before.get("outputs"), shell.json("query shortest-paths --dataset web").get("outputs"));
  }

  private static void wipe(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> assertTrue(file.toFile().delete()));
    }
  }

  @Test
  void nodesAreAddedAndDrainedOverTls() throws Exception {
    JsonNode started = shell.json("cluster start --dir cluster --nodes 3 --tls" + SMALL);
    assertTrue(started.get("url").asText().startsWith("https://"));
    loadRoads();
    shell.run("cluster start --dir cluster --nodes 4").expect(2, "cluster add");
    assertEquals(4, shell.json("cluster add").get("nodes").size());
    JsonNode old = started.get("nodes").get(0);
    shell.json("cluster drain " + old.get("id").asText());
    ProcessHandle.of(old.get("pid").asLong()).orElseThrow().destroyForcibly();
    queryRoads();
  }

  @Test
  void aNodeRunsInTheForegroundAndSaysThatOneHostHasNoRedundancy() throws Exception {
    String address;
    String node;
    try (ServerSocket taken =
        new ServerSocket(shell.reservePort(), 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + taken.getLocalPort();
      shell.json("init --data data --coordinators " + address);
      node = "node --data data --listen " + address + " --coordinators " + address + SMALL;
      shell.run(node).expect(2, address, "in use");
    }
    Process process = shell.start(node);
    try {
      Shell remote = shell.with("ACCRETE_CLUSTER", address);
      JsonNode status = remote.until("cluster status", now -> now.get("ready").asBoolean());
      assertEquals(process.pid(), status.at("/nodes/0/pid").asLong());
      remote.run("load roads --schema shortest-paths -F roads").expect(0, "no redundancy");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void aClientOnLoopbackFindsOutThatItsNodeUsesTls() throws Exception {
    int port = shell.reservePort();
    String names = " --listen 127.0.0.1:" + port + " --coordinators localhost:" + port;
    shell.json("init --data data --coordinators localhost:" + port);
    Process process = shell.start("node --data data --tls" + names + SMALL);
    try {
      Shell remote = shell.with("ACCRETE_CLUSTER", "127.0.0.1:" + port);
      JsonNode status = remote.until("cluster status", now -> now.get("ready").asBoolean());
      assertEquals("https://localhost:" + port + "/", status.get("url").asText());
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void theDemoLosesAWorkerMidQueryAndCleansUp() throws Exception {
    Files.createDirectory(shell.path("tmp"));
    JsonNode demo = shell.with("TMPDIR", shell.path("tmp").toString()).json("demo");
    assertTrue(demo.get("exact").asBoolean());
    assertTrue(
        demo.at("/query/recoveries").toString().contains(demo.get("killed").asText()),
        demo::toString);
    try (Stream<Path> left = Files.list(shell.path("tmp"))) {
      assertEquals(List.of(), left.toList());
    }
  }

  private void loadRoads() throws Exception {
    shell.json("load roads --schema shortest-paths -F roads");
  }

  private void queryRoads() throws Exception {
    shell.json("query shortest-paths --dataset roads -D out");
    assertEquals(Roads.FROM_1, shell.sortedLines("out/distance.csv"));
  }
}
