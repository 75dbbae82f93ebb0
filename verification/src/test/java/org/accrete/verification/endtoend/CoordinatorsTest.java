package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.cli.files.Folders;
import org.accrete.cli.terminal.CommandFailure;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes whose coordinators are lost for good, or started on the wrong folders. */
class CoordinatorsTest {
  private static final String SMALL = " --threads 1 --memory 512M";
  private static final String QUERY = "query shortest-paths --dataset web";

  private static final String TWO_WORKERS = "5 --nodes-per-host 2";

  private final Shell shell;
  private final List<Process> started = new ArrayList<>();

  CoordinatorsTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @AfterEach
  void stopCluster() throws Exception {
    killStarted();
    shell.run("cluster stop");
  }

  @Test
  void eightNodesOutliveAllTheirFirstCoordinators() throws Exception {
    JsonNode answer = startWithData("8 --nodes-per-host 2");
    List<JsonNode> founders = coordinators(shell.json("cluster status"));
    for (JsonNode founder : founders) {
      kill(founder);
      Folders.delete(folder(founder));
      shell.until("cluster status", now -> now.get("coordinators_voting").asInt() == 2);
      assertTrue(shell.run("cluster status").out().contains("degraded"));
      assertEquals(answer, shell.json(QUERY).get("outputs"));
      shell.until("cluster status", now -> !now.get("degraded").asBoolean());
    }

    // A node that is new to the cluster, and a client, each know one worker and nothing else.
    JsonNode status = shell.json("cluster status");
    String worker = worker(status).get("id").asText();
    startNode("127.0.0.1:" + shell.reservePort(), shell.path("new"), worker);
    Shell throughWorker = shell.with("ACCRETE_CLUSTER", worker);
    throughWorker.until("cluster status", now -> up(now) == 6);

    // The founders return on empty disks, and must not found a second cluster.
    kill(coordinators(status).getFirst());
    kill(worker(status));
    shell.json("cluster start --dir cluster");
    shell.until("cluster status", now -> up(now) == 9 && !now.get("degraded").asBoolean());

    killStarted();
    shell.until("cluster status", now -> up(now) == 8 && !now.get("degraded").asBoolean());
    shell.json("cluster stop");
    assertEquals(
        status.get("cluster_id"), shell.json("cluster start --dir cluster").get("cluster_id"));
    assertEquals(answer, shell.json(QUERY).get("outputs"));
  }

  @Test
  void coordinatorsOnEmptyFoldersMakeNoWorkerDeleteAnything() throws Exception {
    JsonNode answer = startWithData(TWO_WORKERS);
    JsonNode status = shell.json("cluster status");
    List<Path> parts = restartOnWrongFolders(status, false);
    for (JsonNode node : coordinators(status)) {
      awaitListening(node, started);
    }
    shell.run("generate graph --rows 1k --dataset lost").expect(CommandFailure.UNAVAILABLE);
    assertSurvives(status, parts, answer);
  }

  @Test
  void foundersOnEmptyFoldersFoundNothingThoughNoOtherNodeRuns() throws Exception {
    JsonNode answer = startWithData("3");
    JsonNode status = shell.json("cluster status");
    List<JsonNode> founders = coordinators(status);
    String seeds = seeds(founders);
    shell.json("cluster stop");
    Folders.delete(shell.path("cluster/credentials/founded"));
    for (JsonNode node : founders) {
      Files.move(folder(node), sibling(node, "right"));
      startNode(node.get("id").asText(), folder(node), seeds);
    }
    for (JsonNode node : founders) {
      awaitListening(node, started);
    }
    shell
        .with("ACCRETE_PATIENCE", "30s")
        .run("generate graph --rows 1k --dataset lost")
        .expect(CommandFailure.UNAVAILABLE, "has no log");

    // One of the disks never returns.
    killStarted();
    for (JsonNode node : founders.subList(0, 2)) {
      Folders.delete(folder(node));
      Files.move(sibling(node, "right"), folder(node));
    }
    assertEquals(
        status.get("cluster_id"), shell.json("cluster start --dir cluster").get("cluster_id"));
    assertEquals(answer, shell.json(QUERY).get("outputs"));
  }

  @Test
  void startingANodeOnAnotherClustersFolderFailsWithTheReason() throws Exception {
    JsonNode node =
        coordinators(shell.json("cluster start --dir cluster --nodes 3" + SMALL)).getFirst();
    kill(node);
    Folders.delete(folder(node));
    shell.write(folder(node) + "/format-2.cluster-00000000000000aa", "");
    shell.run("cluster start --dir cluster").expect(2, "belongs to cluster 00000000000000aa");
  }

  @Test
  void norDoCoordinatorsOnOldFolders() throws Exception {
    JsonNode first = shell.json("cluster start --dir cluster --nodes " + TWO_WORKERS + SMALL);
    shell.json("cluster stop");
    for (JsonNode node : coordinators(first)) {
      copy(folder(node), sibling(node, "old"));
    }
    JsonNode answer = startWithData(TWO_WORKERS);
    JsonNode status = shell.json("cluster status");
    List<Path> parts = restartOnWrongFolders(status, true);
    JsonNode wrong =
        shell.until(
            "cluster status",
            now -> now.get("ready").asBoolean() && now.get("warnings").size() == 2);
    wrong
        .get("warnings")
        .forEach(each -> assertTrue(each.asText().contains("old folders"), each::asText));
    shell.write("small.dl", ".decl n(x: number) .output n n(0). n(x + 1) :- n(x), x < 3.");
    wrong
        .get("warnings")
        .forEach(each -> assertTrue(each.asText().contains("No client is served"), each::asText));
    List<JsonNode> workers =
        status
            .get("nodes")
            .valueStream()
            .filter(node -> !node.get("coordinator").asBoolean())
            .toList();
    // A client that remembered the right history would be refused for that alone.
    Folders.delete(shell.path(".accrete/seen"));
    String drain = "cluster drain " + workers.getFirst().get("id").asText();
    shell.run(drain).expect(CommandFailure.FAILED, "accrete recover");

    // With no worker to object, the operator can make them go on, and issue the ids of newer
    // tables.
    killStarted();
    kill(workers.getLast());
    Folders.delete(shell.path(".accrete/seen"));
    Folders.delete(shell.path("cluster/credentials/founded"));
    String seeds = seeds(coordinators(status));
    for (JsonNode node : coordinators(status)) {
      Folders.delete(folder(node));
      copy(sibling(node, "old"), folder(node));
      startNode(node.get("id").asText(), folder(node), seeds);
    }
    shell.until("cluster status", now -> now.get("warnings").toString().contains(drain));
    assertTrue(shell.run(drain).expect(0).out().contains("goes on without"));
    for (int query = 0; query < 12; query++) {
      shell.json("query small.dl");
    }
    // Small answers share one table, so it takes loads to pass the ids of the workers' tables.
    for (int load = 0; lastTable(coordinators(status)) <= lastTable(workers); load++) {
      shell.json("generate graph --rows 1k --dataset other" + load);
    }
    for (JsonNode node : workers) {
      startNode(node.get("id").asText(), folder(node), seeds);
    }
    shell.until("cluster status", now -> now.get("warnings").size() == 2);
    assertSurvives(status, parts, answer);
  }

  /** One worker runs throughout, and the other is restarted too. Returns the workers' files. */
  private List<Path> restartOnWrongFolders(JsonNode status, boolean old) throws Exception {
    List<JsonNode> coordinators = coordinators(status);
    shell.until("cluster status", _ -> areStagedBlocksGone(status));
    kill(worker(status));
    coordinators.forEach(CoordinatorsTest::kill);
    List<Path> parts = workersParts(status);
    for (JsonNode node : coordinators) {
      Files.move(folder(node), sibling(node, "right"));
      if (old) {
        copy(sibling(node, "old"), folder(node));
      }
    }
    // With these records, coordinators on old folders would not get as far as leading.
    Folders.delete(shell.path("cluster/credentials/founded"));
    String founders = seeds(coordinators);
    for (JsonNode node : Stream.concat(coordinators.stream(), Stream.of(worker(status))).toList()) {
      startNode(node.get("id").asText(), folder(node), founders);
    }
    return parts;
  }

  private void assertSurvives(JsonNode status, List<Path> parts, JsonNode answer) throws Exception {
    assertEquals(List.of(), parts.stream().filter(Files::notExists).toList());

    killStarted();
    // The operator let that history go on, and so must give it up too.
    Folders.delete(shell.path(".accrete/seen"));
    Folders.delete(shell.path("cluster/credentials/founded"));
    for (JsonNode node : coordinators(status)) {
      Folders.delete(folder(node));
      Files.move(sibling(node, "right"), folder(node));
    }
    assertEquals(
        status.get("cluster_id"), shell.json("cluster start --dir cluster").get("cluster_id"));
    assertEquals(answer, shell.json(QUERY).get("outputs"));
  }

  private JsonNode startWithData(String nodes) throws Exception {
    shell.json("cluster start --dir cluster --nodes " + nodes + SMALL);
    shell.json("generate graph --rows 300k --dataset web");
    return shell.json(QUERY).get("outputs");
  }

  private void startNode(String address, Path data, String seeds) throws IOException {
    started.add(
        shell.start(
            "node --listen %s --host-id %<s --data %s --coordinators %s --credentials cluster/credentials"
                    .formatted(address, data, seeds)
                + SMALL));
  }

  static void awaitListening(JsonNode node, List<Process> started) throws InterruptedException {
    URI address = URI.create("tcp://" + node.get("id").asText());
    while (started.stream().allMatch(Process::isAlive)) {
      try (Socket _ = new Socket(address.getHost(), address.getPort())) {
        return;
      } catch (IOException notYet) {
        Thread.sleep(100);
      }
    }
  }

  private void killStarted() throws InterruptedException {
    for (Process node : started) {
      node.destroyForcibly().waitFor();
    }
  }

  /** They have one copy each, and are deleted about a second after their load has replaced them. */
  private static boolean areStagedBlocksGone(JsonNode status) {
    List<String> names = partNames(status.get("nodes").valueStream().toList());
    return names.stream().allMatch(name -> Collections.frequency(names, name) > 1);
  }

  private static long lastTable(List<JsonNode> nodes) {
    return partNames(nodes).stream()
        .filter(name -> Character.isDigit(name.charAt(0)))
        .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('-'))))
        .max()
        .orElse(0);
  }

  private static List<String> partNames(List<JsonNode> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(folder(node).resolve("store/parts").toFile().list()))
        .flatMap(Stream::of)
        .toList();
  }

  private static List<Path> workersParts(JsonNode status) throws IOException {
    List<Path> parts = new ArrayList<>();
    for (JsonNode node : status.get("nodes")) {
      if (!node.get("coordinator").asBoolean()) {
        parts.addAll(Folders.tree(folder(node).resolve("store/parts")));
      }
    }
    assertTrue(parts.size() > 4, parts::toString);
    return parts;
  }

  static List<JsonNode> coordinators(JsonNode status) {
    return status
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("coordinator").asBoolean())
        .toList();
  }

  private static JsonNode worker(JsonNode status) {
    return status
        .get("nodes")
        .valueStream()
        .filter(
            node -> !node.get("coordinator").asBoolean() && node.get("state").asText().equals("up"))
        .findFirst()
        .orElseThrow();
  }

  private static String seeds(List<JsonNode> nodes) {
    return nodes.stream().map(node -> node.get("id").asText()).collect(Collectors.joining(","));
  }

  private static void copy(Path from, Path to) throws IOException {
    for (Path file : Folders.tree(from)) {
      Files.copy(file, to.resolve(from.relativize(file)));
    }
  }

  private static int up(JsonNode status) {
    return Collections.frequency(status.findValuesAsText("state"), "up");
  }

  static Path folder(JsonNode node) {
    return Path.of(node.get("data_dir").asText());
  }

  private static Path sibling(JsonNode node, String suffix) {
    return Path.of(folder(node) + "." + suffix);
  }

  static void kill(JsonNode node) {
    ProcessHandle process = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
    process.destroyForcibly();
    while (process.info().commandLine().isPresent()) {
      LockSupport.parkNanos(10_000_000);
    }
  }
}
