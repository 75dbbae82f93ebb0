package org.accrete.cli.job;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.control.placement.CoordinatorSpread;
import org.jspecify.annotations.Nullable;

/**
 * All that the launcher tells the machines. Machine {@code i} runs node {@code i}.
 *
 * @param job Slurm's id, which a requeued job keeps
 * @param dataRoot holds the nodes' folders
 * @param srunDefaults variables that only the script gets
 * @param output the job's standard output, if that is a file
 * @param errors likewise its standard error
 */
record JobPlan(
    String job,
    List<Machine> machines,
    int port,
    String dataRoot,
    LocalClusterConfig.Settings settings,
    List<String> script,
    Map<String, String> srunDefaults,
    long marginMillis,
    long startTimeoutMillis,
    boolean requeue,
    @Nullable String output,
    @Nullable String errors) {

  /**
   * One machine of the job.
   *
   * @param name Slurm's name for it
   * @param host by which the others reach it
   */
  record Machine(String name, String host) {}

  static String folderName(int node) {
    return "node" + node;
  }

  /** Nothing listens on port 0, so no machine's address can be mistaken for it. */
  static String nodeName(int node) {
    return folderName(node) + ":0";
  }

  Path data(int node) {
    return Path.of(dataRoot, folderName(node));
  }

  String address(int node) {
    return machines.get(node).host() + ":" + port;
  }

  /** Enough members to find the cluster by, though some are lost. */
  List<String> seeds() {
    return IntStream.range(0, Math.min(5, machines.size())).mapToObj(this::address).toList();
  }

  int firstCoordinators() {
    return Math.min(CoordinatorSpread.FEW, machines.size());
  }
}
