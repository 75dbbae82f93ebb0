package org.accrete.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.cli.terminal.CommandFailure;

/**
 * The Slurm job that this process is in.
 *
 * @param id names this job alone, as in {@code 12_3} for a task of an array
 */
public record SlurmJob(String id) {
  private static final Pattern TIME = Pattern.compile("(?:(?:(\\d+)-)?(\\d+):)?(\\d+):(\\d+)");

  /** With these, srun would confine the nodes, cut them short, or change their output. */
  private static final Pattern SRUN_DEFAULT =
      Pattern.compile(
          "SRUN_.*|SLURM_(EXACT|EXCLUSIVE|(CPUS|TRES)_PER_TASK|HINT|MEM_BIND|HOSTFILE|DISTRIBUTION"
              + "|TIMELIMIT|SIGNAL|IMMEDIATE|BCAST|LABELIO|STD(OUT|ERR)MODE|WORKING_DIR|REMOTE_CWD)");

  static SlurmJob current() throws IOException, InterruptedException {
    if (variable("SLURM_JOB_ID").isEmpty()) {
      throw CommandFailure.badInput(
          "this is not a Slurm job. Submit one: sbatch --nodes 4 deploy/accrete.sbatch --dir DIR"
              + " SCRIPT");
    }
    // The number of an array's last task is also that of the whole array.
    String number = variable("SLURM_JOB_ID");
    return ask("squeue", "--noheader", "--jobs=" + number, "--format=%A %i")
        .lines()
        .filter(line -> line.startsWith(number + " "))
        .map(line -> new SlurmJob(line.substring(number.length()).strip()))
        .findFirst()
        .orElseThrow(
            () -> CommandFailure.badInput("Slurm's job " + number + " has ended. Submit another."));
  }

  /** The switches above this machine, where the site has told Slurm its topology. */
  static String rack() {
    String path = variable("SLURM_TOPOLOGY_ADDR");
    String suffix = "." + thisMachine();
    return path.endsWith(suffix) ? path.substring(0, path.length() - suffix.length()) : "";
  }

  /** Empty under {@code salloc}, whose command runs outside the job's machines. */
  public static String thisMachine() {
    return variable("SLURMD_NODENAME");
  }

  /** The user's defaults for srun. They are meant for the script, and not for the nodes. */
  static Map<String, String> srunDefaults() {
    Map<String, String> defaults = new TreeMap<>(System.getenv());
    defaults.keySet().removeIf(SRUN_DEFAULT.asMatchPredicate().negate());
    return defaults;
  }

  /** Differs each time that the job is requeued. */
  String attempt() {
    String restarts = variable("SLURM_RESTART_COUNT");
    return restarts.isEmpty() ? id : id + "." + restarts;
  }

  /** This machine comes first. */
  List<JobPlan.Machine> machines() throws IOException, InterruptedException {
    String nodes = "--nodes=" + variable("SLURM_JOB_NODELIST");
    return ask("sinfo", "--all", "--noheader", "--Node", nodes, "--format=%N %o")
        .lines()
        .map(line -> line.strip().split(" +", 2))
        .map(words -> new JobPlan.Machine(words[0], words[words.length - 1]))
        .distinct()
        .sorted(Comparator.comparing(machine -> !machine.name().equals(thisMachine())))
        .toList();
  }

  /** Nothing, if the job has no limit. */
  Optional<Duration> timeLeft() throws IOException, InterruptedException {
    return parseTimeLeft(ask("squeue", "--noheader", "--jobs=" + id, "--format=%L"));
  }

  static Optional<Duration> parseTimeLeft(String text) throws IOException {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      return switch (text) {
        case "INVALID" -> Optional.of(Duration.ZERO); // Overdue.
        case "UNLIMITED", "NOT_SET" -> Optional.empty();
        default -> throw new IOException("squeue gives the job's time left as `" + text + "`");
      };
    }
    return Optional.of(
        Duration.ofDays(number(time, 1))
            .plusHours(number(time, 2))
            .plusMinutes(number(time, 3))
            .plusSeconds(number(time, 4)));
  }

  /** Runs a command once on each machine. Neither a lost machine nor an exit ends the others. */
  void runOnEach(int machines, List<String> command) throws IOException, InterruptedException {
    List<String> srun =
        new ArrayList<>(
            List.of(
                "srun",
                "--nodes=" + machines,
                "--ntasks=" + machines,
                "--ntasks-per-node=1",
                "--no-kill",
                "--kill-on-bad-exit=0",
                "--wait=0",
                "--overlap",
                "--cpu-bind=none",
                "--mpi=none",
                "--input=none",
                "--export=ALL"));
    srun.addAll(command);
    ProcessBuilder builder = new ProcessBuilder(srun).inheritIO();
    builder.environment().keySet().removeAll(srunDefaults().keySet());
    builder.start().waitFor();
  }

  /** Whether another job has claimed the machines, and Slurm has yet to take them. */
  boolean isBeingPreempted() throws IOException, InterruptedException {
    return !field("PreemptTime").matches("N/A|None|Unknown|") && field("State").equals("RUNNING");
  }

  boolean canBeRequeued() throws IOException, InterruptedException {
    return !field("Requeue").equals("0") && !field("BatchFlag").equals("0");
  }

  void requeue() throws IOException, InterruptedException {
    var _ = ask("scontrol", "requeue", id);
  }

  void cancel() throws IOException, InterruptedException {
    var _ = ask("scancel", id);
  }

  private String field(String name) throws IOException, InterruptedException {
    return ask("squeue", "--noheader", "--jobs=" + id, "--Format=" + name);
  }

  private static long number(Matcher time, int group) {
    return time.group(group) == null ? 0 : Long.parseLong(time.group(group));
  }

  private static String ask(String... command) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command);
    // A user's defaults for these commands may hide the job or its machines.
    builder.environment().keySet().removeIf(name -> name.matches("(SINFO|SQUEUE|SCANCEL)_.*"));
    Process process = builder.start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException("`" + String.join(" ", command) + "` failed: " + errors);
    }
    return printed;
  }

  private static String variable(String name) {
    return System.getenv().getOrDefault(name, "");
  }
}
