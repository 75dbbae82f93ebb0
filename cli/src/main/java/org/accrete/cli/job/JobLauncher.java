package org.accrete.cli.job;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.cli.local.JvmCommand;
import org.accrete.cli.local.UserHome;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.core.env.NodeId;
import org.accrete.server.identity.ClusterCreation;
import org.accrete.server.identity.Moves;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.OwnerOnly;

/**
 * Makes the cluster if there is none, moves it to the job's machines, and starts a {@link
 * MachineAgent} on each. After that it only waits, so the job goes on if it is lost.
 *
 * <p>Invariant: a run begins only when no machine of an earlier run holds its lock.
 */
public final class JobLauncher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration BETWEEN_QUESTIONS = Duration.ofSeconds(5);

  private final SlurmJob job;
  private final long startedNanos = System.nanoTime();
  private final JobRequest request;
  private final Terminal terminal;
  private final JobFolder folder;
  private final Moves moves;

  public JobLauncher(JobRequest request, Terminal terminal)
      throws IOException, InterruptedException {
    job = SlurmJob.current();
    this.request = request;
    this.terminal = terminal;
    Path path = request.folder().orElseGet(() -> UserHome.jobs().resolve(ownName()));
    folder = new JobFolder(OwnerOnly.folder(requireOursOrEmpty(path)).toRealPath());
    moves = new Moves(folder.credentials());
  }

  /** Returns the job's exit code. */
  public int run() throws IOException, InterruptedException {
    JobPlan plan = plan();
    Optional<Ending> recorded;
    try (FileChannel launcher = folder.launcherLock();
        FileChannel machines = folder.machinesLock()) {
      endPredecessor();
      var _ = await(launcher);
      int run;
      try (FileLock _ = await(machines)) {
        run = moveCluster(plan);
      }
      folder.begin(run, plan);
      writeEnvironment(plan);
      job.runOnEach(plan.machines().size(), agentCommand(run));
      while (folder.ending(run).isEmpty() && machines.tryLock() == null) {
        Thread.sleep(POLL_INTERVAL); // Only srun has ended, and this process's end is the job's.
      }
      recorded = folder.ending(run);
    }
    boolean succeeded = recorded.filter(each -> each.exitCode() == 0).isPresent();
    Ending ending =
        !succeeded && awaitPreemption()
            ? Ending.byPreemption()
            : recorded.orElseThrow(
                () -> new CommandFailure(CommandFailure.FAILED, "every machine has stopped."));
    terminal.warn(ending.reason());
    if (ending.cause() == Ending.Cause.TIME_LIMIT && plan.requeue()) {
      job.requeue();
    }
    return ending.exitCode();
  }

  /**
   * Slurm ends the script when a job's grace time begins, and requeues only a job that lasts until
   * that is over. Says false at once if the job is not being pre-empted.
   */
  private boolean awaitPreemption() throws InterruptedException {
    boolean preempted = false;
    try {
      while (job.isBeingPreempted()) {
        preempted = true;
        Thread.sleep(BETWEEN_QUESTIONS);
      }
    } catch (IOException _) {
      // Slurm's controller is away, and its last answer stands.
    }
    return preempted;
  }

  /** The folder is about to be closed to other users, which must not happen to a project's. */
  private static Path requireOursOrEmpty(Path path) {
    if (!new JobFolder(path).isOursOrEmpty()) {
      throw CommandFailure.badInput(
          path + " holds files that no job made. Give --dir a folder of its own.");
    }
    return path;
  }

  private String ownName() {
    return "accrete-" + job.attempt();
  }

  private JobPlan plan() throws IOException, InterruptedException {
    if (job.timeLeft().filter(left -> left.compareTo(request.margin()) <= 0).isPresent()) {
      throw CommandFailure.badInput(
          "this job has less time left than its --margin. Ask Slurm for more, or lower the"
              + " margin.");
    }
    if (request.folder().isEmpty() && SlurmJob.thisMachine().isEmpty()) {
      throw CommandFailure.badInput("give --dir, or submit the job with sbatch.");
    }
    if (request.requeue() && !job.canBeRequeued()) {
      throw CommandFailure.badInput(
          "Slurm would not queue this job again. Submit it with `sbatch --requeue`, or leave out"
              + " --requeue.");
    }
    return new JobPlan(
        job.id(),
        job.machines(),
        request.port(),
        (request.folder().isPresent() ? folder.path() : request.localDisk().resolve(ownName()))
            .toString(),
        request.settings(),
        request.script(),
        SlurmJob.srunDefaults(),
        request.margin().toMillis(),
        request.startTimeout().toMillis(),
        request.requeue(),
        StandardStreams.share(1),
        StandardStreams.share(2));
  }

  /** Slurm requeues a job whose machines it cannot reach, though they may still be running it. */
  private void endPredecessor() throws IOException {
    int last = moves.latest().number();
    if (folder.plan(last).filter(plan -> plan.job().equals(job.id())).isPresent()) {
      folder.end(last, Ending.bySuccessor());
    }
  }

  private FileLock await(FileChannel file) throws IOException, InterruptedException {
    while (true) {
      FileLock lock = file.tryLock();
      if (lock != null) {
        return lock;
      }
      String holder =
          folder.plan(moves.latest().number()).map(plan -> "job " + plan.job()).orElse("a job");
      if (System.nanoTime() - startedNanos > request.startTimeout().toNanos()) {
        throw new CommandFailure(
            CommandFailure.UNAVAILABLE,
            "%s still uses %s. Let it end, or end its processes. Nothing was changed."
                .formatted(holder, folder.path()));
      }
      terminal.progress("Waiting for " + holder + " to leave " + folder.path());
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the move's number. */
  private int moveCluster(JobPlan plan) {
    try {
      requireRoomFor(moves.latest().addresses().size(), plan.machines().size());
      if (!folder.credentials().exist()) {
        List<NodeId> coordinators =
            IntStream.range(0, plan.firstCoordinators())
                .mapToObj(node -> new NodeId(JobPlan.nodeName(node)))
                .toList();
        var _ = ClusterCreation.init(plan.data(0), folder.credentials(), coordinators, true);
      }
      Credentials.createWithTls(folder.credentials().folder());
      Map<String, String> addresses = new HashMap<>();
      for (int node = 0; node < plan.machines().size(); node++) {
        addresses.put(JobPlan.nodeName(node), plan.address(node));
      }
      return moves.add(addresses).number();
    } catch (IOException e) {
      throw CommandFailure.badInput(e.getMessage() + ".");
    }
  }

  private void requireRoomFor(int nodes, int machines) {
    if (machines < nodes) {
      throw CommandFailure.badInput(
          "the cluster in %s has %d nodes, and each needs a machine. Ask Slurm for --nodes %d."
              .formatted(folder.path(), nodes, nodes));
    } else if (nodes == 1 && machines > 1) {
      throw CommandFailure.badInput(
          ("the cluster in %s was made for one machine. Ask Slurm for one, or bring the data to a"
                  + " new --dir with `accrete backup` and `accrete restore`.")
              .formatted(folder.path()));
    }
  }

  private void writeEnvironment(JobPlan plan) throws IOException {
    String line =
        folder.environment(plan).entrySet().stream()
            .map(each -> "%s='%s'".formatted(each.getKey(), each.getValue().replace("'", "'\\''")))
            .sorted()
            .collect(Collectors.joining(" ", "export ", ""));
    Files.write(folder.path().resolve("env"), List.of(line));
    if (plan.script().isEmpty()) {
      terminal.print(line);
    }
    if (request.folder().isEmpty()) {
      terminal.warn("This cluster's data ends with the job. To keep it, give --dir.");
    }
  }

  private List<String> agentCommand(int run) {
    List<String> command =
        new ArrayList<>(
            JvmCommand.of(List.of("-Xmx128m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")));
    command.addAll(List.of("job", "--dir=" + folder.path(), "--agent-of-run=" + run));
    return command;
  }
}
