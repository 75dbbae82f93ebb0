package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.cli.files.Folders;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.server.identity.Moves;
import org.accrete.server.security.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The same folders at new addresses are the same cluster, and never one of two. */
class MoveTest {
  private static final String QUERY = "query shortest-paths --dataset web";
  private static final String LOAD = "generate graph --rows 1k --dataset ";

  private final Shell shell;
  private final List<Process> started = new ArrayList<>();

  MoveTest(@TempDir Path folder) {
    shell = new Shell(folder).with("ACCRETE_CREDENTIALS", "site/keys");
  }

  @AfterEach
  void killNodes() throws InterruptedException {
    kill(started);
  }

  @Test
  void dataTokensAndRunningQueriesOutliveTwoMoves() throws Exception {
    List<String> first = init(4);
    Shell client = start(first, MoveTest::originals);
    JsonNode answer = loadWeb(client);
    String cluster = client.json("cluster status").get("cluster_id").asText();
    String token = client.run("token vera").expect(0).out().strip();
    shell.write("count.dl", ".decl n(x: number)\n.output n\nn(0).\nn(x + 1) :- n(x), x < 19999.");
    shell.write("endless.dl", ".decl n(max x: number)\n.output n\nn(0).\nn(x + 1) :- n(x).");
    String endless = client.json("query endless.dl --detach").get("id").asText();
    String count = client.json("query count.dl --detach").get("id").asText();
    killNodes();

    List<String> second = move(first);
    client = start(second, MoveTest::originals).with("ACCRETE_TOKEN", token);
    client.until("status " + endless, now -> now.get("state").asText().equals("running"));
    killNodes();

    List<String> third = move(second);
    shell
        .run(node(first, 0, MoveTest::originals))
        .expect(CommandFailure.BAD_INPUT, third.getFirst());
    client = start(third, MoveTest::originals);
    client.json("cancel " + endless);
    assertEquals(20_000, client.json("wait " + count).at("/outputs/n/rows").asLong());
    assertEquals(answer, client.with("ACCRETE_TOKEN", token).json(QUERY).get("outputs"));
    JsonNode status = client.json("cluster status");
    assertEquals(cluster, status.get("cluster_id").asText());
    assertEquals(sorted(third.stream()), fields(status, "id"));
    assertEquals(sorted(first.stream()), fields(status, "name"));
    assertTrue(
        client.run("cluster drain " + first.getLast()).expect(0).out().contains("is drained"));
    client.json("cluster drain " + third.getLast());
  }

  /** Two nodes that held both copies of some partitions come to share a host, or a rack. */
  @ParameterizedTest
  @ValueSource(strings = {"--host-id shared", "--host-id h%d --rack shared"})
  void copiesAreSeparatedAgainAfterAMove(String together) throws Exception {
    List<String> before = init(4);
    JsonNode answer = loadWeb(start(before, node -> originals(node) + " --copies 2"));
    killNodes();

    Shell client =
        start(
            move(before),
            node ->
                "--data site/node%d --credentials site/keys --copies 2 ".formatted(node)
                    + (node % 3 == 0 ? together : "--host-id h%d").formatted(node));
    kill(List.of(started.get(4), started.get(7)));
    Folders.delete(shell.path("site/node0"));
    Folders.delete(shell.path("site/node3"));
    assertEquals(answer, client.json(QUERY).get("outputs"));
  }

  @Test
  void aMoveStopsThePredecessorAndItsOldCopiesServeNobody() throws Exception {
    List<String> before = init(3);
    loadWeb(start(before, MoveTest::originals));
    killNodes();
    shell.script("cp -a site copy").expect(0);
    started.clear();
    start(before, MoveTest::originals).json(LOAD + "later");

    List<String> after = addresses(3);
    shell.run("move " + pairs(before, after)).expect(CommandFailure.BAD_INPUT, "is running");
    // As the command does when it cannot reach the nodes.
    new Moves(new Credentials(shell.path("site/keys")))
        .add(IntStream.range(0, 3).boxed().collect(Collectors.toMap(before::get, after::get)));
    for (Process predecessor : started) {
      assertTrue(predecessor.waitFor(5, TimeUnit.MINUTES));
    }
    launch(after, node -> originals(node).replace("site/node", "copy/node"));
    awaitRefusal(clientOf(after), "old folder");
    killNodes();

    JsonNode datasets = start(after, MoveTest::originals).json("datasets").get("datasets");
    assertEquals(List.of("later", "web"), sorted(datasets.valueStream().map(MoveTest::name)));
  }

  @Test
  void aCopyOfAWholeClusterRunsOnlyUnderAnIdentityOfItsOwn() throws Exception {
    List<String> before = init(3);
    JsonNode answer = loadWeb(start(before, MoveTest::originals));
    killNodes();
    shell.script("cp -a site copy").expect(0);
    shell
        .run("move --credentials copy/keys " + pairs(before, addresses(3)))
        .expect(CommandFailure.BAD_INPUT, "are a copy", "accrete recover");

    Shell original = start(move(before), MoveTest::originals);
    IntFunction<String> copies = node -> originals(node).replace("site/", "copy/");
    shell.run(node(before, 0, copies)).expect(CommandFailure.BAD_INPUT, "the cluster has moved");

    shell.json("recover --data copy/node0 --credentials copy/keys");
    List<String> elsewhere = addresses(3);
    shell.json("move --credentials copy/keys " + pairs(before, elsewhere));
    launch(elsewhere, copies);
    Shell copy = clientOf(elsewhere).with("ACCRETE_CREDENTIALS", "copy/keys");
    assertNotEquals(
        original.json("cluster status").get("cluster_id"), awaitWhole(copy, 3).get("cluster_id"));
    assertEquals(answer, copy.json(QUERY).get("outputs"));
    assertEquals(answer, original.json(QUERY).get("outputs"));
  }

  @Test
  void onMachinesThatShareNoCredentialsOnlyTheFoldersThemselvesMove() throws Exception {
    List<String> before = init(3);
    shell.script("mv site/keys original; cp -a original site/keys; mv site/keys old").expect(0);
    IntFunction<String> withOldKeys = node -> originals(node).replace("site/keys", "old");
    launch(before, withOldKeys);
    Shell client = clientOf(before).with("ACCRETE_CREDENTIALS", "old");
    awaitWhole(client, 3);
    JsonNode answer = loadWeb(client);
    killNodes();
    shell.script("cp -a site copy").expect(0);

    List<String> after = addresses(3);
    shell.json("move --credentials original " + pairs(before, after));
    shell.script("cp -a original new").expect(0);
    IntFunction<String> withNewKeys = node -> originals(node).replace("site/keys", "new");
    shell
        .run(node(after, 1, node -> withNewKeys.apply(node).replace("site/", "copy/")))
        .expect(CommandFailure.BAD_INPUT, "copy of a coordinator's folder");
    launch(after, withNewKeys);
    client = clientOf(after).with("ACCRETE_CREDENTIALS", "old");
    awaitWhole(client, 3);
    assertEquals(answer, client.json(QUERY).get("outputs"));
    killNodes();
    shell.run(node(before, 1, withOldKeys)).expect(CommandFailure.BAD_INPUT, "copy them again");
  }

  @Test
  void credentialsThatMayBeACopyMoveOnlyOnTheOperatorsWord() throws Exception {
    String move = "move " + pairs(init(3), addresses(3));
    shell.script("rm site/keys/origin").expect(0);
    shell.run(move).expect(CommandFailure.BAD_INPUT, "--only-copy", "accrete recover");
    shell.json(move + " --only-copy");
  }

  /** Returns the nodes' addresses. The first three are the coordinators. */
  private List<String> init(int nodes) throws Exception {
    List<String> addresses = addresses(nodes);
    shell.json("init --data site/node0 --credentials site/keys --coordinators " + seeds(addresses));
    return addresses;
  }

  private List<String> move(List<String> from) throws Exception {
    List<String> to = addresses(from.size());
    shell.json("move " + pairs(from, to));
    return to;
  }

  private Shell start(List<String> addresses, IntFunction<String> options) throws Exception {
    launch(addresses, options);
    awaitWhole(clientOf(addresses), addresses.size());
    return clientOf(addresses);
  }

  private void launch(List<String> addresses, IntFunction<String> options) throws Exception {
    for (int node = 0; node < addresses.size(); node++) {
      started.add(shell.start(node(addresses, node, options)));
    }
  }

  private Shell clientOf(List<String> addresses) {
    return shell.with("ACCRETE_CLUSTER", String.join(",", addresses));
  }

  private List<String> addresses(int nodes) {
    return Stream.generate(() -> "127.0.0.1:" + shell.reservePort()).limit(nodes).toList();
  }

  private static String originals(int node) {
    return "--data site/node%d --credentials site/keys --host-id h%<d".formatted(node);
  }

  private static String node(List<String> addresses, int node, IntFunction<String> options) {
    return "node --threads 1 --memory 512M --listen %s --coordinators %s --expect-nodes %d %s"
        .formatted(addresses.get(node), seeds(addresses), addresses.size(), options.apply(node));
  }

  private static JsonNode loadWeb(Shell client) throws Exception {
    client.json("generate graph --rows 100k --dataset web");
    JsonNode answer = client.json(QUERY).get("outputs");
    client.until("cluster status", now -> !now.get("degraded").asBoolean());
    return answer;
  }

  private static JsonNode awaitWhole(Shell client, int nodes) throws Exception {
    return client.until(
        "cluster status",
        now ->
            now.get("ready").asBoolean()
                && !now.get("degraded").asBoolean()
                && fields(now, "state").stream().filter("up"::equals).count() == nodes);
  }

  /** No load is ever acknowledged, and in the end the nodes say why. */
  private static void awaitRefusal(Shell client, String reason) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(5);
    while (true) {
      Shell.Result result = client.run(LOAD + "lost").expect(CommandFailure.UNAVAILABLE);
      if (result.err().contains(reason)) {
        return;
      }
      assertTrue(System.nanoTime() < deadline, result::toString);
    }
  }

  private static void kill(List<Process> nodes) throws InterruptedException {
    nodes.forEach(Process::destroyForcibly);
    for (Process node : nodes) {
      node.waitFor();
    }
  }

  private static String pairs(List<String> from, List<String> to) {
    return IntStream.range(0, from.size())
        .mapToObj(node -> from.get(node) + "=" + to.get(node))
        .collect(Collectors.joining(" "));
  }

  private static String seeds(List<String> addresses) {
    return String.join(",", addresses.subList(0, 3));
  }

  private static String name(JsonNode dataset) {
    return dataset.get("name").asText();
  }

  private static List<String> fields(JsonNode status, String field) {
    return sorted(status.get("nodes").valueStream().map(node -> node.get(field).asText()));
  }

  private static List<String> sorted(Stream<String> texts) {
    return texts.sorted().toList();
  }
}
