package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** Debian's Slurm on the machines m1 to m6, which {@code slurm-site.sh} makes from namespaces. */
final class SlurmSite {
  private static final Path SCRIPT = Path.of("src/test/resources/slurm-site.sh").toAbsolutePath();
  private static final Path SBATCH = Path.of("../deploy/accrete.sbatch").toAbsolutePath();
  private static final long MINUTES_UNTIL_HUNG = 10;

  private final Shell shell;
  private final Process site;

  /** Skips the test where Slurm or the namespaces are not to be had. */
  SlurmSite(Shell shell) throws Exception {
    this.shell = shell;
    assumeTrue(Files.isExecutable(Path.of("/usr/sbin/slurmd")), "slurm-wlm is not installed");
    String probe =
        """
        PATH=$PATH:/usr/sbin unshare --net --uts --pid --fork --mount-proc sh -ec \
          'ip link add name b type bridge; ip link add name v type veth peer name w'
        """;
    assumeTrue(
        shell.script(probe).exitCode() == 0,
        "the Slurm tests need root, and network namespaces with bridges");
    shell.run("--version").expect(0); // No job should have to build it.
    site =
        new ProcessBuilder("bash", SCRIPT.toString(), "run")
            .directory(shell.path("").toFile())
            .redirectErrorStream(true)
            .redirectOutput(shell.path("site.log").toFile())
            .start();
    await("site.log", () -> read("site.log").contains("ready") || !site.isAlive());
    assertTrue(site.isAlive(), read("site.log"));
  }

  /** Ends every process of the site. */
  void close() throws IOException, InterruptedException {
    site.getOutputStream().close();
    if (!site.waitFor(1, TimeUnit.MINUTES)) {
      site.destroyForcibly().waitFor();
    }
  }

  /** Runs lines of bash on the login machine, and returns what they print. */
  String run(String lines) throws Exception {
    shell.write("command.sh", lines);
    long login = site.children().findFirst().orElseThrow().pid();
    return shell
        .with("SLURM_CONF", shell.path("slurm/slurm.conf").toString())
        .script(
            "nsenter --target %d --net --mount --pid --uts --wd bash -e command.sh"
                .formatted(login))
        .expect(0)
        .out()
        .strip();
  }

  /** Submits {@code accrete job} for an hour, with small nodes, and returns the job's id. */
  String submit(String slurmOptions, String arguments) throws Exception {
    return run(
        "sbatch --parsable --time 60 %s %s --threads 1 --memory 512M %s"
            .formatted(slurmOptions, SBATCH, arguments));
  }

  void powerOff(String machine) throws Exception {
    run("bash %s power-off %s".formatted(SCRIPT, machine));
    declareDown(machine);
  }

  /** Slurm would do so by itself after minutes of silence. */
  void declareDown(String machines) throws Exception {
    run("scontrol update NodeName=%s State=down Reason=test".formatted(machines));
  }

  /** Waits until the job has printed this, and fails if it ends without. */
  void awaitOutput(String job, String text) throws Exception {
    await(outputFile(job), () -> output(job).contains(text) || hasEnded(job));
    assertTrue(output(job).contains(text), () -> "no '" + text + "' in: " + output(job));
  }

  void awaitState(String job, String state) throws Exception {
    await(outputFile(job), () -> field(job, "State").equals(state));
  }

  /** Waits for the job's end, and checks its exit code and what it printed. */
  void expect(String job, int exitCode, String... mentions) throws Exception {
    await(outputFile(job), () -> hasEnded(job));
    assertEquals(exitCode, Integer.parseInt(field(job, "exit_code")) >> 8, output(job));
    for (String mention : mentions) {
      awaitOutput(job, mention);
    }
  }

  String output(String job) {
    return read(outputFile(job));
  }

  private boolean hasEnded(String job) throws Exception {
    return run("squeue --noheader --jobs " + job).isEmpty();
  }

  private String field(String job, String name) throws Exception {
    return run("squeue --noheader --states all --jobs %s --Format %s".formatted(job, name));
  }

  private static String outputFile(String job) {
    return "slurm-" + job + ".out";
  }

  private String read(String file) {
    try {
      return Files.readString(shell.path(file));
    } catch (IOException notYet) {
      return "";
    }
  }

  private void await(String explanation, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(MINUTES_UNTIL_HUNG);
    while (!condition.call()) {
      assertTrue(System.nanoTime() < deadline, () -> read(explanation));
      Thread.sleep(500);
    }
  }
}
