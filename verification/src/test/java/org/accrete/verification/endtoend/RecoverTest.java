package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code recover} gives nothing up that it could have kept, and a dry run only reads. */
class RecoverTest {
  private final Shell shell;

  RecoverTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @AfterEach
  void stopCluster() throws Exception {
    shell.run("cluster stop");
  }

  @Test
  void aDryRunChangesNoFileOfAnEarlierRelease() throws Exception {
    Path sample = Path.of("stored-formats/format-3.tar.gz").toAbsolutePath();
    shell.script("mkdir cluster; tar -C cluster -xzf " + sample).expect(0);
    String before = listing();
    assertEquals(
        "kept",
        shell
            .json("recover --dry-run --data cluster/data --credentials cluster/keys")
            .at("/datasets/0")
            .asText());
    assertEquals(before, listing());
  }

  /** The log of node0 is put back, as if it had been away or had lost its vote. */
  @Test
  void aLogThatLacksALoadIsUsedOnlyIfTheOperatorAcceptsThat() throws Exception {
    shell.json("cluster start --dir cluster --nodes 3 --threads 1 --memory 512M");
    shell.script("accrete cluster stop; cp -a cluster/node0 old; accrete cluster start").expect(0);
    shell.json("generate graph --rows 1k --dataset later");
    shell.script("accrete cluster stop; rm -r cluster/node0; mv old cluster/node0").expect(0);
    String recover = "recover --data %s/node0 --credentials %<s/credentials";

    String before = listing();
    shell.run(recover.formatted("cluster")).expect(2, "lacks at least", "--accept-loss");
    assertEquals(before, listing());

    shell.script("cp -a cluster job; mkdir job/runs job/locks; touch job/locks/machines").expect(0);
    assertEquals("later", shell.json(recover.formatted("job")).at("/datasets/0").asText());
    assertTrue(
        shell.json(recover.formatted("cluster") + " --accept-loss").get("datasets").isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"1, --append, 2", "3, --append, 2", "1, --replace, 1"})
  void aRelationOutlivesALogThatLacksTheReplacementOfItsFiles(int nodes, String change, int rows)
      throws Exception {
    shell.json("cluster start --dir cluster --threads 1 --memory 512M --nodes " + nodes);
    String load = "echo %d >a.facts; accrete load web -e '.decl a(x: number) .input a' -F . %s";
    shell.script(load.formatted(1, "")).expect(0);
    shell.script("accrete cluster stop; cp -a cluster old; accrete cluster start").expect(0);
    shell.script(load.formatted(2, change)).expect(0);
    shell
        .script(
            """
            for file in old/node*/store/parts/*; do
              while [ -e "cluster/${file#old/}" ]; do sleep 0.1; done
            done
            accrete cluster stop
            for log in old/node*/consensus; do
              rm -r "cluster/${log#old/}"
              cp -a "$log" "cluster/${log#old/}"
            done
            accrete recover --dir cluster
            accrete cluster start
            """)
        .expect(0);
    String query = "timeout 30 accrete query --dataset web -e '?- a(x).' -D -";
    assertEquals(rows, shell.script(query).expect(0).out().lines().count());
    shell.until("cluster status", now -> !now.get("degraded").asBoolean());
  }

  @Test
  void aLoneNodeIsRecoveredAtANewAddress() throws Exception {
    shell.json("cluster start --dir cluster --nodes 1 --threads 1 --memory 512M");
    shell.json("generate graph --rows 1k --dataset web");
    String query = "query shortest-paths --dataset web";
    JsonNode answer = shell.json(query).get("outputs");
    shell.json("cluster stop");
    String address = "127.0.0.1:" + shell.reservePort();
    String own =
        " --data cluster/node0 --credentials cluster/credentials --coordinators " + address;
    assertTrue(shell.json("recover" + own).toString().contains("not among the coordinators"));
    shell
        .script(
            "timeout 60 accrete node --memory 512M --listen 127.0.0.1:" + shell.reservePort() + own)
        .expect(2, "the cluster's first log");
    Process node = shell.start("node --threads 1 --memory 512M --listen " + address + own);
    try {
      Shell client =
          shell
              .with("ACCRETE_CLUSTER", "http://" + address)
              .with("ACCRETE_CREDENTIALS", "cluster/credentials");
      client.until("cluster status", now -> now.get("ready").asBoolean());
      assertEquals(answer, client.json(query).get("outputs"));
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private String listing() throws Exception {
    return shell.script("find cluster -printf '%p %m %s %T@\\n' | sort").expect(0).out();
  }
}
