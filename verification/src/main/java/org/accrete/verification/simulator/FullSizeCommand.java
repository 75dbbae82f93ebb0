package org.accrete.verification.simulator;

import java.util.List;
import org.accrete.verification.simulator.world.Timeline;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/simulate full-size}. At its defaults it takes 3 GB, and may take an hour. */
@Command(
    name = "full-size",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "The main job on a model of rented machines, and where its time goes.")
final class FullSizeCommand implements Runnable {
  private static final int FEWEST_NODES = 3;
  private static final int FEWEST_ROWS = 100;

  @Spec private CommandSpec spec;

  @Option(names = "--seed", description = "Of the data, the schedule and the machines' speeds.")
  private long seed = 1;

  @Option(names = "--nodes", description = "Machines of two cores.")
  private int nodes = 200;

  @Option(names = "--rows", description = "Millions for each machine.")
  private int millions = 150;

  @Option(names = "--scale", description = "How many of those one simulated row stands for.")
  private int scale = 15_000;

  @Option(names = "--jobs", split = ",", description = "From ${COMPLETION-CANDIDATES}.")
  private List<FullSizeRun.Job> jobs = List.of(FullSizeRun.Job.PATHS);

  @Option(
      names = "--steady",
      description = "When no machine slows or pauses: ${COMPLETION-CANDIDATES}.")
  private FullSizeRun.Steady steady = FullSizeRun.Steady.NEVER;

  @Option(
      names = "--slow",
      description = "The last machine keeps this share of its speed in queries.")
  private double slow = 1;

  @Option(
      names = "--lose",
      split = ",",
      description = "A node is killed after so many seconds of each query.")
  private List<Integer> losses = List.of();

  @Option(
      names = "--trace",
      description = "Also print what the leader decides, and the table so far.")
  private boolean trace;

  @Override
  public void run() {
    if (nodes < FEWEST_NODES || scale < 1 || 1_000_000L * millions / scale < FEWEST_ROWS) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "Give at least %d nodes, and a --scale that leaves each of them %d simulated rows."
              .formatted(FEWEST_NODES, FEWEST_ROWS));
    }
    if (!(slow > 0 && slow <= 1) || losses.size() * jobs.size() > nodes - FEWEST_NODES) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "Give a --slow above 0 and up to 1, and --lose no node of the first %d."
              .formatted(FEWEST_NODES));
    }
    ScenarioBatch.silenceNodes();
    try (FullSizeRun run =
        new FullSizeRun(
            new FullSizeRun.Settings(seed, nodes, 1_000_000L * millions, scale, steady))) {
      if (trace) {
        follow(run.timeline(), 0);
      }
      System.out.println(FullSizeMeter.HEAD);
      for (FullSizeRun.Job job : jobs) {
        run.load(job).ifPresent(System.out::println);
        System.out.println(run.query(job, slow, losses));
      }
    }
  }

  private static void follow(Timeline timeline, int printed) {
    List<String> lines = timeline.trace();
    lines.stream().skip(printed).forEach(System.out::println);
    timeline.after(Timeline.SECOND, () -> follow(timeline, lines.size()));
  }
}
