package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the operator is told when things are bad. */
class MonitoringTest {
  private static final Path DEPLOY = Path.of("../deploy").toAbsolutePath();
  private static final String SMALL = " --threads 1 --memory 512M";

  private final Shell shell;

  MonitoringTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @AfterEach
  void stopCluster() throws Exception {
    shell.run("cluster stop");
  }

  @Test
  void withoutAQuorumTheStatusNamesTheMissingNodes() throws Exception {
    JsonNode nodes = shell.json("cluster start --dir cluster --nodes 4" + SMALL).get("nodes");
    List<JsonNode> missing = nodes.valueStream().skip(1).toList();
    missing.forEach(MonitoringTest::kill);

    Shell.Result status =
        shell.run("cluster status").expect(3, "no quorum", "1 of 3", "missing workers");
    missing.forEach(node -> status.expect(3, node.get("id").asText()));
    assertFalse(status.err().contains(nodes.get(0).get("id").asText()), status::err);
  }

  @Test
  void aSickNodeThatCannotBeSparedIsNotReady() throws Exception {
    JsonNode nodes = startWithDisksThatCanHang("--nodes 5");
    String token = shell.json("token ada").get("token").asText();
    List<JsonNode> sick = List.of(nodes.get(3), nodes.get(4));
    for (JsonNode node : sick) {
      Files.createFile(shell.path(node.get("pid") + ".hung-syncs"));
    }
    Process load = shell.start("generate graph --rows 300k --dataset first");
    try {
      shell.until(
          "cluster status",
          now -> Collections.frequency(now.findValuesAsText("sick"), "disk") == 2);
      for (JsonNode node : sick) {
        String answer = readiness(node, token);
        assertTrue(answer.contains("is sick") && answer.endsWith("503"), answer);
      }
      assertTrue(readiness(nodes.get(0), token).endsWith("200"));
    } finally {
      load.destroyForcibly();
      shell.script("rm ./*.hung-syncs");
    }
  }

  @Test
  void theAlertsFireInPrometheus() throws Exception {
    assumeTrue(
        shell.script("command -v prometheus; command -v gcc").exitCode() == 0,
        "install prometheus and gcc");
    JsonNode nodes = startWithDisksThatCanHang("--nodes 5 --copies 2");
    int port = shell.reservePort();
    Process prometheus = startPrometheus(nodes.findValuesAsText("id"), port);
    try {
      Path hung = Files.createFile(shell.path(nodes.get(4).get("pid") + ".hung-syncs"));
      shell.json("generate graph --rows 300k --dataset first");
      awaitAlert(
          port,
          "AccreteNodeSick",
          nodes.get(4).get("id").asText() + " on host4 has a slow or hung disk");
      assertEquals(
          "disk",
          shell.json("cluster status").findValuesAsText("sick").stream()
              .filter(each -> !each.equals("null"))
              .collect(Collectors.joining()));
      Files.delete(hung);
      shell.until(
          "cluster status",
          now -> !now.get("degraded").asBoolean() && now.get("moving").asInt() == 0);

      shell.json("generate graph --rows 1M --dataset web");
      shell.script("kill -KILL %s %s".formatted(nodes.get(3).get("pid"), nodes.get(4).get("pid")));
      awaitAlert(port, "AccreteDataLost", "edge in web");
      awaitAlert(port, "AccreteNodeMissing", nodes.get(3).get("id").asText());
      awaitAlert(port, "AccreteCopiesMissing", "lack a copy");
      awaitAlert(port, "AccreteDegraded", "degraded");
      assertTrue(shell.run("cluster status").out().contains("edge in data set web"));
      assertTrue(shell.run("datasets").out().contains("LOST"));

      kill(nodes.get(2));
      kill(nodes.get(1));
      awaitAlert(port, "AccreteNoLeader", nodes.get(0).get("id").asText());
      awaitAlert(port, "AccreteNodeMissing", nodes.get(1).get("id").asText());
    } finally {
      prometheus.destroyForcibly().waitFor();
    }
  }

  /** No node can be made to get stuck from outside, so this rule is given its samples. */
  @Test
  void theAlertForAStuckThreadFires() throws Exception {
    assertRulesPass(
        """
        tests:
          - interval: 1m
            input_series:
              - {series: 'accrete_node_longest_step_seconds{instance="a"}', values: 0 11}
            alert_rule_test:
              - eval_time: 1m
                alertname: AccreteThreadStuck
                exp_alerts:
                  - exp_labels: {instance: a}
                    exp_annotations: {summary: "A thread of a is stuck, or waits for a slow disk"}
        """);
  }

  @Test
  void aClusterThatGivesNoMetricsRaisesAnAlert() throws Exception {
    assertRulesPass(
        """
        tests:
          - interval: 1m
            input_series:
              - {series: 'up{job="accrete", instance="a"}', values: 0 0 0 0}
              - {series: 'up{job="accrete", instance="b"}', values: 1 1 0 0}
            promql_expr_test:
              - {eval_time: 1m, expr: count(ALERTS), exp_samples: []}
              - {eval_time: 3m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: [{value: 1}]}
        """);
  }

  @Test
  void systemdIsToldToRestartANodeWhateverItsExitCode() throws IOException {
    List<String> unit = Files.readAllLines(DEPLOY.resolve("accrete.service"));
    assertTrue(unit.containsAll(List.of("Restart=always", "StartLimitIntervalSec=0")));
    assertTrue(unit.stream().noneMatch(line -> line.startsWith("RestartPreventExitStatus")));
  }

  private JsonNode startWithDisksThatCanHang(String options) throws Exception {
    assumeTrue(shell.script("command -v gcc").exitCode() == 0, "install gcc");
    shell
        .script(
            "gcc -shared -fPIC -o sick.so %s -ldl"
                .formatted(DEPLOY.resolve("../benchmarks/sick-disk.c")))
        .expect(0);
    return shell
        .with("LD_PRELOAD", shell.path("sick.so").toString())
        .with("ACCRETE_SICK_DISKS", shell.path("").toString())
        .json("cluster start --dir cluster " + options + SMALL)
        .get("nodes");
  }

  private String readiness(JsonNode node, String token) throws Exception {
    return shell
        .script(
            """
            curl -sS --noproxy '*' -w ' %%{http_code}' -H 'Authorization: Bearer %s' \
              --cacert cluster/credentials/cluster.pem --connect-to accrete:443:%s \
              https://accrete/api/v1/readiness
            """
                .formatted(token, node.get("id").asText()))
        .expect(0)
        .out();
  }

  private void assertRulesPass(String tests) throws Exception {
    assumeTrue(shell.script("command -v promtool").exitCode() == 0, "install prometheus");
    shell.write("test.yml", "rule_files: [" + DEPLOY.resolve("alerts.yml") + "]\n" + tests);
    shell.script("promtool test rules test.yml").expect(0);
  }

  /** With the documented rules, except that none waits before it fires. */
  private Process startPrometheus(List<String> nodes, int port) throws Exception {
    shell.write(
        "alerts.yml",
        Files.readString(DEPLOY.resolve("alerts.yml")).replaceAll("for: \\w+", "for: 0s"));
    shell.write("accrete.token", shell.run("token prometheus --monitoring").expect(0).out());
    shell.write(
        "prometheus.yml",
        """
        global: {scrape_interval: 2s, scrape_timeout: 2s, evaluation_interval: 1s}
        rule_files: [alerts.yml]
        scrape_configs:
          - job_name: accrete
            scheme: https
            tls_config: {ca_file: cluster/credentials/cluster.pem, server_name: accrete}
            authorization: {credentials_file: accrete.token}
            static_configs: [{targets: ["%s"]}]
        """
            .formatted(String.join("\", \"", nodes)));
    return new ProcessBuilder(
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address=127.0.0.1:" + port)
        .directory(shell.path("").toFile())
        .redirectErrorStream(true)
        .redirectOutput(shell.path("prometheus.log").toFile())
        .start();
  }

  private static void awaitAlert(int port, String name, String summary) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/api/v1/alerts")).build();
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    String alerts = "{}";
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      while (new ObjectMapper()
          .readTree(alerts)
          .at("/data/alerts")
          .valueStream()
          .noneMatch(alert ->
              alert.at("/labels/alertname").asText().equals(name)
                  && alert.get("state").asText().equals("firing")
                  && alert.at("/annotations/summary").asText().contains(summary))) {
        assertTrue(System.nanoTime() < deadline, name + " has not fired: " + alerts);
        Thread.sleep(250);
        try {
          HttpResponse<String> reply = client.send(request, HttpResponse.BodyHandlers.ofString());
          alerts = reply.statusCode() == 200 ? reply.body() : alerts;
        } catch (ConnectException starting) {
          // It listens within a second or two.
        }
      }
    }
  }

  private static void kill(JsonNode node) {
    ProcessHandle.of(node.get("pid").asLong()).ifPresent(ProcessHandle::destroyForcibly);
  }
}
