package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.cli.command.NodeFolderOptions;
import org.accrete.cli.command.NodeSizeOptions;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.job.JobFolder;
import org.accrete.cli.job.JobLauncher;
import org.accrete.cli.job.JobRequest;
import org.accrete.cli.job.MachineAgent;
import org.accrete.cli.job.SlurmJob;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.terminal.CommandFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "job",
    description = "Inside a Slurm job: start a cluster on its machines, and run a script.",
    footer =
        """

        The next job with the same --dir has the same cluster, and its queries go on.
        The exit code is the script's, or 75 if the job stopped for its time limit.

        Example:
          accrete job --dir /scratch/vera/cluster --memory 100G python analysis.py\
        """)
public final class JobCommand extends Subcommand {
  @Parameters(
      paramLabel = "SCRIPT",
      description = "A command and its arguments. With none, the cluster runs until the limit.")
  private List<String> script = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The cluster's folder, which all machines share, and later jobs take over.")
  private @Nullable Path folder;

  @Option(
      names = "--local-disk",
      paramLabel = "FOLDER",
      description = "Without --dir: where each machine keeps this one job's data. Default: /tmp.")
  private @Nullable Path localDisk;

  @Option(names = "--port", paramLabel = "PORT", description = "Of every node. Default: 7400.")
  private int port = 7400;

  @Option(
      names = "--margin",
      paramLabel = "TIME",
      description = "Stop so long before the job's time limit. Default: 1m.")
  private Duration margin = Duration.ofMinutes(1);

  @Option(
      names = "--start-timeout",
      paramLabel = "TIME",
      description = "How long to wait for an earlier job, and for the cluster. Default: 5m.")
  private Duration startTimeout = Duration.ofMinutes(5);

  // Lets long work finish unattended. Off by default because a script that never ends would use up
  // the analyst's hours. Turn it on if the script picks up its queries. See
  // journal/decisions/slurm-jobs.md.
  @Option(names = "--requeue", description = "Queue the job again if it stops for its time limit.")
  private boolean requeue;

  @Mixin private NodeSizeOptions size;
  @Mixin private NodeFolderOptions folders;

  /** For the process that the job starts on each of its machines. */
  @Option(names = "--agent-of-run", hidden = true)
  private @Nullable Integer run;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (run != null && folder != null) {
      new MachineAgent(new JobFolder(folder), run).run();
      return DONE;
    }
    if (port < 1 || port > 65535) {
      throw CommandFailure.badInput("--port takes a number from 1 to 65535.");
    } else if (folder != null && localDisk != null) {
      throw CommandFailure.badInput(
          "the data is either in --dir, or on --local-disk for one job. Leave out one of the two.");
    } else if (requeue && folder == null) {
      throw CommandFailure.badInput("without --dir a requeued job would start from nothing.");
    }
    JobRequest request =
        new JobRequest(
            Optional.ofNullable(folder),
            localDisk != null ? localDisk.toAbsolutePath() : Path.of("/tmp"),
            port,
            settings(),
            command(),
            margin,
            startTimeout,
            requeue);
    return new JobLauncher(request, terminal()).run();
  }

  private LocalClusterConfig.Settings settings() throws IOException {
    List<String> allowed = new ArrayList<>();
    for (Path each : folders.allowed()) {
      allowed.add(each.toRealPath().toString());
    }
    Optional<Path> backups = folders.backups();
    String backupFolder = backups.isPresent() ? backups.get().toRealPath().toString() : null;
    LocalClusterConfig.Settings usual =
        new LocalClusterConfig.Settings(0, 0, 0, 1, 0, true, allowed, backupFolder, 0, 0, 0);
    // Under salloc this runs on a login machine, whose limit is not the job's.
    return SlurmJob.thisMachine().isEmpty()
        ? size.applyForOtherMachines(usual)
        : size.applyTo(usual);
  }

  /** As sbatch does, takes a bare name for a file in the working folder. */
  private List<String> command() {
    List<String> command = new ArrayList<>(script);
    if (!command.isEmpty() && Files.isRegularFile(Path.of(command.getFirst()))) {
      Path file = Path.of(command.getFirst());
      if (!Files.isExecutable(file)) {
        throw CommandFailure.badInput(
            file + " is not executable. Put `bash` or `python` before it, or use chmod +x.");
      }
      command.set(0, file.toAbsolutePath().toString());
    }
    return command;
  }
}
