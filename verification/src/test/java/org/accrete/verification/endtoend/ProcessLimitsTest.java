package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Nodes keep to the memory limit and the niceness with which they were started. */
@EnabledOnOs(OS.LINUX)
class ProcessLimitsTest {
  private static final String NODE =
      "node --data d --listen 127.0.0.1:1 --coordinators 127.0.0.1:1 --print-jvm-flags";

  private Shell shell;

  @BeforeEach
  void openShell(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @AfterEach
  void stopCluster() throws Exception {
    shell.run("cluster stop");
  }

  /** A shell that finds itself in a step of a Slurm job with this limit. */
  private Shell limitedTo(long mebibytes) throws IOException {
    shell.write("kernel/proc/self/mountinfo", "30 24 0:26 / /groups rw - cgroup2 none rw\n");
    shell.write("kernel/proc/self/cgroup", "0::/job_7/step_0\n");
    shell.write("kernel/groups/job_7/memory.max", (mebibytes << 20) + "\n");
    return shell.with("ACCRETE_JAVA_OPTIONS", "-Daccrete.kernel-files=" + shell.path("kernel"));
  }

  private List<String> argumentsOfFirstNode(String started) throws IOException {
    return List.of(Files.readString(process(started).resolve("cmdline")).split("\0", -1));
  }

  private static Path process(String started) throws IOException {
    return Path.of("/proc", new Shell.Result(0, started, "").json().at("/nodes/0/pid").asText());
  }

  @Test
  void theDefaultIsAShareOfHalfTheLimit() throws Exception {
    String started = limitedTo(2400).run("cluster start --nodes 2 -j 1 --json").expect(0).out();
    assertTrue(argumentsOfFirstNode(started).contains("--memory=" + (600L << 20)));

    shell.run("cluster stop").expect(0);
    limitedTo(500).run("cluster start").expect(2, "600.0 MiB", "control group", "500.0 MiB");
    limitedTo(1000).run("cluster start").expect(0, "may take 1.2 GiB", "control group");
  }

  @Test
  void theDefaultIsNeverAboveTheLimit() throws Exception {
    String started = limitedTo(470).run("cluster start --nodes 1 -j 1 --json").expect(0).out();
    assertTrue(argumentsOfFirstNode(started).contains("--memory=" + (470L << 20)));
    limitedTo(200).run(NODE).expect(2, "control group", "200.0 MiB", "needs");
  }

  @Test
  void moreThanTheLimitIsRefused() throws Exception {
    Shell limited = limitedTo(2048);
    for (String command : List.of(NODE, "cluster start --nodes 1", "run -e \"?- x = 1.\"")) {
      limited.run(command + " --memory 3G").expect(2, "3.0 GiB", "control group", "2.0 GiB");
    }
    assertFalse(Files.exists(shell.path("cluster")));
    limited.run(NODE + " --memory 2G").expect(0);
  }

  @Test
  void workersGiveWayInANiceNodeToo() throws Exception {
    int own = niceness(Path.of("/proc/self"));
    assumeTrue(own <= 6, "needs room for more niceness");
    String command = "nice -n 8 accrete cluster start --nodes 1 -j 1 --memory 512M --json";
    Path process = process(shell.script(command).expect(0).out());
    shell.run("generate graph --rows 1k --dataset g").expect(0);
    Map<String, Integer> threads = new HashMap<>();
    try (Stream<Path> tasks = Files.list(process.resolve("task"))) {
      for (Path task : tasks.toList()) {
        try {
          threads.put(Files.readString(task.resolve("comm")).strip(), niceness(task));
        } catch (IOException _) {
          // That thread has just ended.
        }
      }
    }
    assertEquals(own + 8, threads.get("control"));
    assertEquals(own + 13, threads.get("worker-0"));
    assertTrue(threads.values().stream().allMatch(each -> each == own + 8 || each == own + 13));
  }

  private static int niceness(Path task) throws IOException {
    String stat = Files.readString(task.resolve("stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
