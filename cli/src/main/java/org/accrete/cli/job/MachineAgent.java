package org.accrete.cli.job;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.time.Duration;
import java.util.Optional;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.server.identity.Moves;

/**
 * What each machine of a job runs. It keeps its node running, takes the script if no other machine
 * has it, and stops both when the run ends.
 */
public final class MachineAgent {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final JobFolder folder;
  private final int run;
  private final JobPlan plan;
  private final int node;

  public MachineAgent(JobFolder folder, int run) throws IOException {
    this.folder = folder;
    this.run = run;
    plan =
        folder
            .plan(run)
            .orElseThrow(() ->
                CommandFailure.badInput(
                    "%s does not see %s. Give --dir a folder that all machines share."
                        .formatted(SlurmJob.thisMachine(), folder.path())));
    node =
        plan.machines().stream()
            .map(JobPlan.Machine::name)
            .toList()
            .indexOf(SlurmJob.thisMachine());
  }

  /** Returns when the run has ended, and this machine's processes have. */
  public void run() throws IOException, InterruptedException {
    try (FileChannel machines = folder.machinesLock()) {
      Ending ending;
      try (FileLock _ = machines.lock(0, Long.MAX_VALUE, true)) {
        if (new Moves(folder.credentials()).latest().number() != run) {
          return;
        } else if (!isLauncherAlive()) {
          folder.end(run, withoutSharedLocks());
          return;
        }
        ending = supervise();
      }
      if (ending.cause() != Ending.Cause.SUCCESSOR
          && !isLauncherAlive()
          && machines.tryLock() != null) {
        leaveSlurm(ending);
      }
    }
  }

  private boolean isLauncherAlive() throws IOException {
    try (FileChannel launcher = folder.launcherLock()) {
      return launcher.tryLock(0, Long.MAX_VALUE, true) == null;
    }
  }

  /** Some file systems keep each machine's locks to itself, and two jobs could share folders. */
  private Ending withoutSharedLocks() {
    return Ending.byScript(
        CommandFailure.BAD_INPUT,
        ("%s does not see the first machine's lock in %s. Unless that machine has just failed, this"
                + " file system's locks do not reach across machines; give --dir another.")
            .formatted(SlurmJob.thisMachine(), folder.path()));
  }

  /**
   * Slurm keeps a job whose first machine was lost until its limit, so the last machine ends it.
   */
  private void leaveSlurm(Ending ending) throws IOException, InterruptedException {
    new JobOutput(plan).note(ending.reason());
    SlurmJob job = new SlurmJob(plan.job());
    if (ending.cause() == Ending.Cause.TIME_LIMIT && plan.requeue()) {
      job.requeue();
    } else {
      job.cancel();
    }
  }

  private Ending supervise() throws InterruptedException {
    JobOutput output = new JobOutput(plan);
    Thread supervisor =
        Thread.ofPlatform().start(new NodeSupervisor(folder, run, plan, node, output));
    Thread script =
        Thread.ofPlatform().daemon().start(new ScriptRunner(folder, run, plan, node, output));
    Thread.ofPlatform().daemon().start(new TimeLimitWatcher(folder, run, plan, node));
    Ending ending;
    try {
      ending = awaitEnding();
      script.interrupt();
      Thread.sleep(ending.millisToStop());
    } finally {
      supervisor.interrupt();
    }
    supervisor.join();
    var _ = script.join(ProcessTree.TIME_TO_EXIT.multipliedBy(2));
    return ending;
  }

  private Ending awaitEnding() throws InterruptedException {
    while (true) {
      try {
        Optional<Ending> ending = folder.ending(run);
        if (ending.isPresent()) {
          return ending.get();
        }
      } catch (IOException _) {
        // The shared file system may come back.
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
