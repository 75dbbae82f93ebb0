package org.accrete.verification.endtoend;

import static org.accrete.verification.endtoend.CoordinatorsTest.coordinators;
import static org.accrete.verification.endtoend.CoordinatorsTest.folder;
import static org.accrete.verification.endtoend.CoordinatorsTest.kill;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.accrete.cli.files.Folders;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.control.port.ClusterLineage;
import org.accrete.server.identity.ClusterCreation;
import org.accrete.server.security.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only {@code init} and {@code recover} make a cluster, and each makes a new one. */
class ClusterIdentityTest {
  private static final String SMALL = " --threads 1 --memory 512M";
  private static final String QUERY = "query shortest-paths --dataset web";
  private static final String LOAD = "generate graph --rows 1k --dataset lost";

  private final Shell shell;
  private final List<Process> started = new ArrayList<>();

  ClusterIdentityTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @AfterEach
  void stopCluster() throws Exception {
    killStarted();
    shell.run("cluster stop");
  }

  @Test
  void aClusterThatGrewFromOneNodeOutlivesIt() throws Exception {
    JsonNode answer = startWithData(1);
    JsonNode first = coordinators(shell.json("cluster status")).getFirst();
    shell.json("cluster stop");
    shell.script("mkdir image && cp -a cluster/node0 cluster/credentials image").expect(0);
    shell.json("cluster start");
    shell.run("cluster add --nodes 3").expect(0, "new token");
    shell.json("generate graph --rows 1k --dataset later");
    JsonNode status = shell.until("cluster status", now -> !now.get("degraded").asBoolean());

    kill(named(status, first));
    Folders.delete(folder(first));
    assertEquals(answer, shell.json(QUERY).get("outputs"));
    shell.json("query shortest-paths --dataset later");

    // Its machine is restored whole, and cut off: no client or node of the grown cluster counts it.
    String address = first.get("id").asText();
    startNode(address, "image/node0", "image/credentials");
    shell
        .with("ACCRETE_CLUSTER", address)
        .with("ACCRETE_TOKEN", Files.readString(shell.path("image/credentials/operator.token")))
        .until("cluster status", now -> now.get("ready").asBoolean());
    assertNotEquals(0, shell.with("ACCRETE_CLUSTER", address).run(LOAD).exitCode());
    shell.json("query shortest-paths --dataset later");
    killStarted();

    // With the new credentials, that old folder is just another old disk.
    Files.move(shell.path("image/node0"), folder(first));
    assertEquals(status.get("cluster_id"), shell.json("cluster start").get("cluster_id"));
    shell.with("ACCRETE_CLUSTER", address).json("query shortest-paths --dataset later");
  }

  @Test
  void aFirstNodeThatIsReinstalledAndCutOffServesNobody() throws Exception {
    JsonNode first = coordinators(start(1)).getFirst();
    shell.json("cluster add --nodes 2");
    shell.json("cluster stop");
    Folders.delete(shell.path("cluster/credentials/founded"));
    startNode(first.get("id").asText(), "reinstalled", "cluster/credentials");
    CoordinatorsTest.awaitListening(first, started);
    shell.run(LOAD).expect(CommandFailure.UNAVAILABLE, "accrete init");
  }

  @Test
  void theNextClusterOnTheSamePortsKnowsNoTokenOfTheLast() throws Exception {
    JsonNode before = start(1);
    String revoked = shell.run("token mallory").expect(0).out().strip();
    String good = shell.run("token vera").expect(0).out().strip();
    shell.json("revoke --token " + revoked);
    shell.json("cluster stop");
    shell.script("rm -r cluster/node0 cluster/credentials/founded").expect(0);
    shell.run("cluster start").expect(CommandFailure.UNAVAILABLE, "start afresh");

    Folders.delete(shell.path("cluster/credentials"));
    JsonNode after = shell.json("cluster start");
    assertEquals(before.get("url"), after.get("url"));
    assertNotEquals(before.get("cluster_id"), after.get("cluster_id"));
    assertEquals("1", shell.json("query -e \"?- x = 2.\"").get("id").asText());
    for (String token : List.of(revoked, good)) {
      assertNotEquals(0, shell.with("ACCRETE_TOKEN", token).run("fetch 1 -D out").exitCode());
    }
  }

  @Test
  void initMakesNoClusterOverAnother() throws Exception {
    String init = "init --coordinators 127.0.0.1:1 --data %s --credentials %s";
    shell.json(init.formatted("data", "keys"));
    shell.run(init.formatted("other", "keys")).expect(2, "already");
    shell.run(init.formatted("data", "new")).expect(2, "accrete recover");
    shell.json(init.formatted("other", "new"));
    shell
        .run("node --data data --credentials new --listen 127.0.0.1:1 --coordinators 127.0.0.1:1")
        .expect(2, "and the credentials to cluster");
  }

  @Test
  void recoverKeepsTheDataOfOneSurvivingLogAndNoToken() throws Exception {
    JsonNode answer = startWithData(4);
    String token = shell.run("token vera").expect(0).out().strip();
    JsonNode before = shell.until("cluster status", now -> !now.get("degraded").asBoolean());
    List<JsonNode> coordinators = coordinators(before);
    shell.json("cluster stop");
    Folders.delete(folder(coordinators.get(0)));
    Folders.delete(folder(coordinators.get(1)).resolve("consensus"));

    String recover = "recover --credentials cluster/credentials --data ";
    shell.run(recover + folder(coordinators.get(1))).expect(2, "has no log");
    JsonNode dry = shell.json("recover --dry-run");
    assertEquals(before.get("cluster_id"), dry.get("former_cluster_id"));
    JsonNode recovered = shell.json(recover + folder(coordinators.get(2)));
    assertEquals("[\"web\"]", recovered.get("datasets").toString());
    assertTrue(recovered.at("/may_be_lost/0").asText().contains("may be lost"));

    assertEquals(recovered.get("cluster_id"), shell.json("cluster start").get("cluster_id"));
    assertNotEquals(before.get("cluster_id"), recovered.get("cluster_id"));
    assertEquals(answer, shell.json(QUERY).get("outputs"));
    assertNotEquals(0, shell.with("ACCRETE_TOKEN", token).run("datasets").exitCode());
  }

  @Test
  void oneOfTwoHostsIsRecoveredToGoOnAlone() throws Exception {
    JsonNode answer = startWithData(2);
    JsonNode survivor = coordinators(shell.json("cluster status")).getLast();
    String address = survivor.get("id").asText();
    shell.json("cluster stop");
    JsonNode recovered =
        shell.json(
            "recover --credentials cluster/credentials --data %s --coordinators %s"
                .formatted(folder(survivor), address));
    assertTrue(recovered.get("may_be_lost").toString().contains("cannot join"));
    startNode(address, folder(survivor).toString(), "cluster/credentials");
    shell.until("cluster status", now -> now.get("ready").asBoolean());
    assertEquals(answer, shell.json(QUERY).get("outputs"));
    shell.run(LOAD).expect(0, "one host");
  }

  @Test
  void onFiveHostsOneCoordinatorRestartsWhileAnotherIsAway() throws Exception {
    JsonNode answer = startWithData(3);
    shell.json("cluster add --nodes 2");
    JsonNode status = shell.until("cluster status", now -> !now.get("degraded").asBoolean());
    List<JsonNode> coordinators = new ArrayList<>(coordinators(status));
    assertEquals(5, coordinators.size());
    JsonNode leader =
        coordinators.stream()
            .filter(node -> node.get("leader").asBoolean())
            .findAny()
            .orElseThrow();
    coordinators.remove(leader);
    kill(coordinators.getFirst());
    kill(leader);
    startNode(leader.get("id").asText(), folder(leader).toString(), "cluster/credentials");
    assertEquals(answer, shell.json(QUERY).get("outputs"));
    shell.until(
        "cluster status", now -> !now.get("degraded").asBoolean() && coordinators(now).size() == 3);
  }

  @Test
  void aCopyOfARunningNodesFolderStaysOut() throws Exception {
    JsonNode status = start(2);
    shell.json("cluster stop");
    shell.script("cp -a cluster/node1 copy").expect(0);
    shell.json("cluster start");
    startNode("127.0.0.1:" + shell.reservePort(), "copy", "cluster/credentials");
    JsonNode warned = shell.until("cluster status", now -> !now.get("warnings").isEmpty());
    assertTrue(warned.at("/warnings/0").asText().contains("copies of one folder"));
    assertEquals(status.get("nodes").size(), warned.get("nodes").size());
  }

  @Test
  void aClusterOnAnOldLogIsNotRecoveredByAddingAHost() throws Exception {
    JsonNode before =
        shell.json("cluster start --dir cluster --nodes 2 --nodes-per-host 2" + SMALL);
    shell.json("cluster stop");
    shell.script("cp -a cluster/node0 old").expect(0);
    shell.json("cluster start");
    shell.json("generate graph --rows 1k --dataset web");
    shell.json("cluster stop");
    shell
        .script("mv cluster/node0 right; mv old cluster/node0; rm -r cluster/credentials/founded")
        .expect(0);
    shell.run("cluster add").expect(CommandFailure.BAD_INPUT, "old folders");

    shell
        .script("rm -r cluster/node0 cluster/credentials/founded; mv right cluster/node0")
        .expect(0);
    assertEquals(before.get("cluster_id"), shell.json("cluster start").get("cluster_id"));
    shell.json("cluster stop");
    shell.json("cluster add");
    shell.json(QUERY);
  }

  @Test
  void theClusterOutlivesTheMachineThatHasJustRecoveredIt() throws Exception {
    JsonNode answer = startWithData(3);
    shell.until("cluster status", now -> !now.get("degraded").asBoolean());
    shell.json("recover");
    Folders.delete(shell.path("cluster/node0"));
    ClusterLineage lineage = new Credentials(shell.path("cluster/credentials")).lineage();
    for (String node : List.of("cluster/node1", "cluster/node2")) {
      ClusterCreation.open(shell.path(node), lineage).close();
    }
    shell.run("cluster start").expect(CommandFailure.UNAVAILABLE, "accrete recover");
    assertTrue(shell.json("recover").get("may_be_lost").toString().contains("before the recovery"));
    shell.json("cluster start");
    assertEquals(answer, shell.json(QUERY).get("outputs"));
  }

  /** The folder is put as a crash leaves it, just after the credentials were written. */
  @Test
  void aStartThatWasKilledWhileItMadeTheClusterCanBeRepeated() throws Exception {
    String id = start(1).get("cluster_id").asText();
    shell.json("cluster stop");
    shell
        .script(
            """
            cd cluster/node0/consensus/log && mkdir -p first-%1$s/log && mv *-*-*-*-* first-%1$s/log
            mv format-* format-10.cluster-0000000000000000
            cd ../.. && rm -r store last-seen position.* format-* ../credentials/founded
            """
                .formatted(id))
        .expect(0);
    assertEquals(id, shell.json("cluster start").get("cluster_id").asText());
  }

  @Test
  void recoveringACopyOfARunningClusterLeavesItRunning() throws Exception {
    JsonNode before = start(1);
    shell.script("cp -a cluster copy || test -f copy/cluster.json").expect(0);
    shell.json("recover --dir copy");
    assertEquals(before.at("/nodes/0/pid"), shell.json("cluster status").at("/nodes/0/pid"));
    shell.run("cluster start --dir copy").expect(CommandFailure.BAD_INPUT, "is in use");
  }

  private JsonNode start(int nodes) throws Exception {
    return shell.json("cluster start --dir cluster --nodes " + nodes + SMALL);
  }

  private JsonNode startWithData(int nodes) throws Exception {
    start(nodes);
    shell.json("generate graph --rows 100k --dataset web");
    return shell.json(QUERY).get("outputs");
  }

  /** It is told of no coordinator but itself. */
  private void startNode(String address, String data, String credentials) throws Exception {
    started.add(
        shell.start(
            "node --listen %s --host-id %<s --coordinators %<s --data %s --credentials %s"
                    .formatted(address, data, credentials)
                + SMALL));
  }

  private void killStarted() throws InterruptedException {
    for (Process node : started) {
      node.destroyForcibly().waitFor();
    }
  }

  private static JsonNode named(JsonNode status, JsonNode node) {
    return coordinators(status).stream()
        .filter(each -> each.get("id").equals(node.get("id")))
        .findAny()
        .orElseThrow();
  }
}
