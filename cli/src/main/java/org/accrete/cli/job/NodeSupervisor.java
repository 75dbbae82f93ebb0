package org.accrete.cli.job;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.accrete.cli.local.JvmCommand;

/** Runs this machine's node, and starts it again whenever it exits, until it is interrupted. */
record NodeSupervisor(JobFolder folder, int move, JobPlan plan, int node, JobOutput output)
    implements Runnable {
  private static final long LONGEST_PAUSE_SECONDS = 30;

  @Override
  public void run() {
    long pauseSeconds = 0;
    try {
      while (true) {
        long startedNanos = System.nanoTime();
        String failure = runOnce();
        long lived = Duration.ofNanos(System.nanoTime() - startedNanos).toSeconds();
        pauseSeconds =
            lived > LONGEST_PAUSE_SECONDS
                ? 1
                : Math.clamp(2 * pauseSeconds, 1, LONGEST_PAUSE_SECONDS);
        output.note("%s. It is started again in %d s.".formatted(failure, pauseSeconds));
        Thread.sleep(Duration.ofSeconds(pauseSeconds));
      }
    } catch (InterruptedException _) {
      // The run has ended.
    }
  }

  private String runOnce() throws InterruptedException {
    try {
      Path log = folder.log(node);
      ProcessBuilder builder =
          new ProcessBuilder(command())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
      try (ProcessTree process = ProcessTree.start(builder)) {
        return "The node exited with code %d; see %s".formatted(process.root().waitFor(), log);
      }
    } catch (IOException e) {
      return "The node cannot be started: " + e.getMessage();
    }
  }

  private List<String> command() {
    List<String> command =
        new ArrayList<>(JvmCommand.ofNode(plan.settings().sizedForThisMachine(), List.of()));
    command.addAll(
        List.of(
            "--data=" + plan.data(node),
            "--listen=0.0.0.0:" + plan.port(),
            "--advertise=" + plan.address(node),
            "--coordinators=" + String.join(",", plan.seeds()),
            "--host-id=" + plan.machines().get(node).name(),
            "--expect-nodes=" + plan.machines().size(),
            "--credentials=" + folder.credentials().folder(),
            "--move=" + move,
            "--exit-with=" + ProcessHandle.current().pid()));
    if (!SlurmJob.rack().isEmpty()) {
      command.add("--rack=" + SlurmJob.rack());
    }
    return command;
  }
}
