package org.accrete.cli.job;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.accrete.cli.local.LocalClusterConfig;

/**
 * What the analyst asks of a job.
 *
 * @param folder the shared folder of a cluster that outlives the job
 * @param localDisk where each machine keeps its node's folder otherwise
 * @param settings with 0 for the threads or the memory, each machine chooses its own
 * @param margin how long before the time limit the job stops
 */
public record JobRequest(
    Optional<Path> folder,
    Path localDisk,
    int port,
    LocalClusterConfig.Settings settings,
    List<String> script,
    Duration margin,
    Duration startTimeout,
    boolean requeue) {}
