package org.accrete.cli.job;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.accrete.cli.terminal.CommandFailure;

/**
 * Waits for the script's lock, runs the script once the cluster is ready, and then ends the run.
 * The file system frees a lost machine's lock, and another then runs the script from its start, as
 * a requeued job would.
 */
final class ScriptRunner implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** How long the other machines leave the script to the first. */
  private static final Duration HEAD_START = Duration.ofMinutes(1);

  /** Longer than an election, so a machine that finds no cluster for so long may be cut off. */
  private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(20);

  private final JobFolder folder;
  private final int run;
  private final JobPlan plan;
  private final int node;
  private final JobOutput output;

  ScriptRunner(JobFolder folder, int run, JobPlan plan, int node, JobOutput output) {
    this.folder = folder;
    this.run = run;
    this.plan = plan;
    this.node = node;
    this.output = output;
  }

  @Override
  public void run() {
    try (FileChannel lock = persist(folder::scriptLock)) {
      awaitTurn(lock);
      if (!hasEnded()) {
        JobPlan.Machine self = plan.machines().get(node);
        Optional<Ending> ending = attempt(persist(() -> folder.isFirstRunner(run, self)));
        if (ending.isPresent()) {
          var _ =
              persist(() -> {
                folder.end(run, ending.get());
                return true;
              });
        }
      }
    } catch (IOException _) {
      // The lock could not be closed. It goes with this process.
    } catch (InterruptedException _) {
      // The run has ended.
    }
  }

  private interface FolderAccess<T> {
    T run() throws IOException;
  }

  /** A shared file system that is full or away may come back, and only it can end the run. */
  private <T> T persist(FolderAccess<T> access) throws InterruptedException {
    for (boolean first = true; ; first = false) {
      try {
        return access.run();
      } catch (IOException e) {
        Thread.sleep(POLL_INTERVAL);
        if (first) {
          output.note("Waiting until " + folder.path() + " can be used: " + e.getMessage());
        }
      }
    }
  }

  private boolean hasEnded() throws InterruptedException {
    return persist(() -> folder.ending(run)).isPresent();
  }

  private void awaitTurn(FileChannel lock) throws InterruptedException {
    long turnNanos = System.nanoTime() + (node == 0 ? 0 : HEAD_START.toNanos());
    while ((System.nanoTime() - turnNanos < 0 && persist(() -> folder.firstRunner(run)).isEmpty())
        || persist(() -> lock.tryLock() == null)) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Nothing, if this machine may be the one at fault, and another should try. */
  private Optional<Ending> attempt(boolean first) throws InterruptedException {
    boolean mayPassOn = first && plan.machines().size() > 1;
    Optional<String> obstacle =
        awaitCluster(
            first ? plan.machines().size() : 1, Duration.ofMillis(plan.startTimeoutMillis()));
    if (obstacle.isPresent()) {
      output.note("The cluster is not ready: " + obstacle.get());
      String reason = "The cluster did not start. See the logs in " + folder.path().resolve("logs");
      return mayPassOn
          ? Optional.empty()
          : Optional.of(Ending.byScript(CommandFailure.UNAVAILABLE, reason));
    }
    output.note(first ? "The cluster is ready." : "This machine takes over the job.");
    Ending ending = runScript();
    if (mayPassOn
        && ending.exitCode() != 0
        && !hasEnded()
        && awaitCluster(1, RECONNECT_TIMEOUT).isPresent()) {
      output.note(ending.reason() + " This machine cannot reach the cluster.");
      return Optional.empty();
    }
    return Optional.of(ending);
  }

  /** Returns why the cluster is still not ready, if it is not. */
  private Optional<String> awaitCluster(int nodes, Duration timeout) throws InterruptedException {
    ClusterReadiness readiness =
        persist(() -> new ClusterReadiness(folder.credentials(), plan, nodes));
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Optional<String> obstacle = readiness.obstacle();
      if (obstacle.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
        return obstacle;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private Ending runScript() throws InterruptedException {
    ProcessBuilder builder =
        output.attach(
            new ProcessBuilder(
                plan.script().isEmpty() ? List.of("sleep", "infinity") : plan.script()));
    builder.environment().keySet().removeAll(List.of("ACCRETE_TOKEN", "ACCRETE_CERTIFICATE"));
    builder.environment().putAll(plan.srunDefaults());
    builder.environment().putAll(folder.environment(plan));
    try (ProcessTree script = ProcessTree.start(builder)) {
      int code = script.root().waitFor();
      return Ending.byScript(code, "The script exited with code " + code + ".");
    } catch (IOException e) {
      return Ending.byScript(CommandFailure.BAD_INPUT, String.valueOf(e.getMessage()));
    }
  }
}
