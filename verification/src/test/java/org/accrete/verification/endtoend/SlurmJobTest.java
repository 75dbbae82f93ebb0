package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.accrete.cli.terminal.CommandFailure;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code accrete job} under a real Slurm. */
class SlurmJobTest {
  private static final int OUT_OF_TIME = 75;

  /** The first run starts work and then waits for ever. Any later run checks that work. */
  private static final String ANALYSIS =
      """
      set -e
      if [ ! -e begun ]; then
        accrete load roads --schema shortest-paths -F roads >/dev/null
        accrete query endless.dl --detach --json | cut -d'"' -f4 >query-id
        until accrete cluster status --json >before.json && grep -q '"degraded":false' before.json; do sleep 1; done
        touch begun
        echo "begun on $SLURMD_NODENAME"
        sleep infinity
      fi
      until accrete status "$(cat query-id)" --json | grep -q '"state":"running"'; do sleep 1; done
      accrete cancel "$(cat query-id)"
      accrete query shortest-paths --dataset roads -D out
      until accrete cluster status --json >after.json && grep -q "node$((SLURM_JOB_NUM_NODES - 1)):0" after.json; do sleep 1; done
      echo "finished on $SLURMD_NODENAME"
      exit "${2:-0}"
      """;

  private final Shell shell;
  private final SlurmSite site;

  SlurmJobTest(@TempDir Path folder) throws Exception {
    shell = new Shell(folder);
    Roads.write(shell);
    shell.write("endless.dl", ".decl n(max x: number)\n.output n\nn(0).\nn(x + 1) :- n(x).");
    shell.write("analysis.sh", ANALYSIS);
    site = new SlurmSite(shell);
  }

  @AfterEach
  void closeSite() throws Exception {
    site.close();
  }

  @Test
  void aJobStopsBeforeItsLimitAndTheNextGoesOnElsewhere() throws Exception {
    String first = site.submit("--nodelist m[1-3]", "--dir box --margin 20m bash analysis.sh");
    site.awaitOutput(first, "begun on m1");
    long pid = status("before.json").at("/nodes/1/pid").asLong();
    site.run(
        "srun --jobid %s --overlap --nodes 1 --nodelist m2 kill -KILL %d".formatted(first, pid));
    site.awaitOutput(first, "m2: The node exited");

    String rival = site.submit("--nodelist m[4-6]", "--dir box --start-timeout 1s true");
    site.expect(rival, CommandFailure.UNAVAILABLE, "job " + first + " still uses");
    site.run(
        """
        source box/env
        until [ "$(accrete cluster status --json | grep -o '"state":"up"' | wc -l)" = 3 ]; do sleep 1; done
        scontrol update JobId=%s TimeLimit=20
        """
            .formatted(first));
    site.expect(first, OUT_OF_TIME, "stopped before its time limit");
    assertEquals("", site.run("pgrep --full '^[^ ]*java |^sleep infinity' || true"));

    site.run("cp -a box copy");
    site.expect(site.submit("--nodes 3", "--dir copy true"), CommandFailure.BAD_INPUT, "a copy");
    site.expect(site.submit("--nodes 2", "--dir box true"), CommandFailure.BAD_INPUT, "--nodes 3");
    site.expect(site.submit("--nodelist m[3-6]", "--dir box bash analysis.sh --exit 7"), 7);
    assertWorkWasKept();
    assertEquals(
        List.of("m3:7400 top.s3", "m4:7400 top.s1", "m5:7400 top.s2", "m6:7400 top.s3"),
        status("after.json")
            .get("nodes")
            .valueStream()
            .map(node -> node.get("id").asText() + " " + node.get("rack").asText())
            .toList());
  }

  @Test
  void theRestGoOnWithoutTheFirstMachineAndThenEndTheJob() throws Exception {
    String job = site.submit("--nodelist m[1-4]", "--dir box bash analysis.sh");
    site.awaitOutput(job, "begun on m1");
    site.powerOff("m1");
    site.awaitOutput(job, "finished on m");
    site.awaitState(job, "CANCELLED");
    assertTrue(site.output(job).contains("takes over the job"));
    assertWorkWasKept();
  }

  @Test
  void aRequeuedJobStopsItsPredecessorFirst() throws Exception {
    String job = site.submit("--nodes 3 --exclude m[4-6]", "--dir box bash analysis.sh");
    site.awaitOutput(job, "begun on m1");
    // The machines still reach each other and the files, but Slurm does not reach them.
    site.run("for i in 1 2 3; do ip route add unreachable 192.0.2.$i; done");
    site.declareDown("m[1-3]");
    site.awaitState(job, "PENDING");
    assertEquals("3", site.run("pgrep --count --full -- '^[^ ]*java .*--host-id=m[1-3] '"));
    site.run("scontrol update JobId=%s ExcNodeList=m[1-3] StartTime=now".formatted(job));
    site.expect(job, 0, "finished on m4");
    assertEquals("", site.run("pgrep --full -- '^[^ ]*java .*--host-id=' || true"));
    assertWorkWasKept();
  }

  @Test
  void aJobCanQueueItselfAgain() throws Exception {
    String job = site.submit("--nodes 1", "--dir box --requeue --margin 20m bash analysis.sh");
    site.awaitOutput(job, "begun on m");
    site.run("scontrol update JobId=%s TimeLimit=20".formatted(job));
    site.awaitState(job, "PENDING");
    // Slurm revokes a job's credentials up to the second of its requeue, and so would kill it.
    site.run("sleep 2; scontrol update JobId=%s TimeLimit=60 StartTime=now".formatted(job));
    site.expect(job, 0, "finished on m");
    assertWorkWasKept();
  }

  @Test
  void withNoFolderAndNoScriptAJobServesUntilItIsCancelled() throws Exception {
    shell.run("job --dir box true").expect(CommandFailure.BAD_INPUT, "not a Slurm job");
    site.expect(site.submit("", "--dir roads true"), CommandFailure.BAD_INPUT, "no job made");

    String job = site.submit("--nodes 2", "--local-disk scratch");
    site.awaitOutput(job, "The cluster is ready");
    site.run(
        """
        eval "$(grep ^export slurm-%s.out)"
        accrete load roads --schema shortest-paths -F roads
        accrete query shortest-paths --dataset roads -D out
        scancel %<s
        """
            .formatted(job));
    site.awaitState(job, "CANCELLED");
    assertEquals(Roads.FROM_1, shell.sortedLines("out/distance.csv"));
    assertTrue(Files.exists(shell.path("scratch/accrete-" + job + "/node1")));
    assertFalse(Files.exists(shell.path(".accrete/jobs/accrete-" + job + "/node1")));
  }

  @Test
  void nothingOverwritesTheScriptsOutput() throws Exception {
    shell.write(
        "own.sh",
        """
        #!/bin/bash
        { accrete job --threads 1 --memory 512M --dir box seq 100; echo after; } >printed 2>&1
        """);
    site.expect(site.run("sbatch --parsable --time 60 own.sh"), 0);
    List<String> lines = Files.readAllLines(shell.path("printed"));
    assertEquals(100, lines.stream().filter(line -> line.matches("\\d+")).count(), lines::toString);
    assertEquals("after", lines.getLast());
  }

  @Test
  void aClusterThatIsStartedAfreshRunsItsScript() throws Exception {
    site.expect(site.submit("--nodes 1", "--dir box true"), 0);
    site.run("rm -r box/node0 box/credentials");
    site.expect(site.submit("--nodes 1", "--dir box bash -c 'exit 7'"), 7);
  }

  @Test
  void theLastTaskOfAnArrayStopsAloneBeforeItsLimit() throws Exception {
    shell.write(
        "array.sh",
        """
        #!/bin/bash
        [ "$SLURM_ARRAY_TASK_ID" = 2 ] || exec sleep infinity
        exec accrete job --threads 1 --memory 512M --dir box --margin 20m --requeue sleep infinity
        """);
    String array =
        site.run("sbatch --parsable --requeue --exclusive --time 60 --array 1-2 array.sh");
    site.awaitOutput(array + "_2", "The cluster is ready");
    site.run("scontrol update JobId=%s_2 TimeLimit=20".formatted(array));
    site.awaitState(array + "_2", "PENDING");
    assertEquals(array + "_1", site.run("squeue --noheader --states RUNNING --format %i"));
  }

  @Test
  void aJobEndsOnceItsFolderCanBeWrittenAgain() throws Exception {
    shell.write("block.sh", "echo ran >>count; mv box/runs/1 away; touch box/runs/1; exit 7");
    String job = site.submit("--nodes 1", "--dir box bash block.sh");
    site.awaitOutput(job, "/box/runs/1");
    site.run("rm box/runs/1");
    site.expect(job, 7);
    assertEquals(List.of("ran"), shell.sortedLines("count"));
  }

  @Test
  void aUsersDefaultsForSrunDoNotReachTheNodes() throws Exception {
    shell.write("say.sh", "echo \"said $SLURM_LABELIO\"");
    String job =
        site.submit(
            "--nodes 1 --export ALL,SRUN_CPUS_PER_TASK=2,SLURM_LABELIO=1,SLURM_STDOUTMODE=none",
            "--dir box bash say.sh");
    site.expect(job, 0);
    assertTrue(site.output(job).lines().anyMatch("said 1"::equals), site.output(job));
  }

  @Test
  void aJobThatCannotBeRequeuedSaysSoAtOnce() throws Exception {
    site.expect(
        site.submit("--nodes 1 --no-requeue", "--dir box --requeue true"),
        CommandFailure.BAD_INPUT,
        "sbatch --requeue");
  }

  @Test
  void aPreemptedJobIsQueuedAgainAndKeepsItsWork() throws Exception {
    String job = site.submit("--nodelist m1", "--dir box bash analysis.sh");
    site.awaitOutput(job, "begun on m1");
    site.expect(site.run("sbatch --parsable --partition urgent --nodelist m1 --wrap 'sleep 2'"), 0);
    site.run("scontrol update JobId=%s StartTime=now".formatted(job));
    site.expect(job, 0, "finished on m1");
    assertWorkWasKept();
  }

  private void assertWorkWasKept() throws IOException {
    assertEquals(Roads.FROM_1, shell.sortedLines("out/distance.csv"));
    assertEquals(status("before.json").get("cluster_id"), status("after.json").get("cluster_id"));
  }

  private JsonNode status(String file) throws IOException {
    return new ObjectMapper().readTree(shell.path(file).toFile());
  }
}
