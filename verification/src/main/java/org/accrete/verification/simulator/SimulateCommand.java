package org.accrete.verification.simulator;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.accrete.verification.simulator.RandomScenario.Mode;
import org.accrete.verification.simulator.drills.Drill;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What {@code bin/simulate} runs. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    subcommands = FullSizeCommand.class,
    description =
        "Runs simulated clusters, and checks every promise. One seed also prints its trace.",
    footer = {"", "  bin/simulate --seeds 2000", "  bin/simulate --seed 17"})
public final class SimulateCommand implements Callable<Integer> {
  @Option(names = "--seed", description = "The first seed. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(names = "--seeds", description = "How many seeds. Default: ${DEFAULT-VALUE}.")
  private int seeds = 1;

  @ArgGroup(exclusive = true)
  private Series series = new Series();

  @Option(names = "--grouped", description = "With --wide, always flood the graph of cells too.")
  private boolean grouped;

  @Option(
      names = "--nodes",
      description =
          "The size of each cluster, but for --wide and --drill. Default: 1 to 6, by seed.")
  private int nodes;

  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--threads", description = "Seeds at once. Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  /** What is run in place of random programs under random faults. At most one may be given. */
  static final class Series {
    // These are off by default because each draws other runs for the same seed. Use --calm after a
    // change to the planner (journal/decisions/simulator.md), --ambush after one to sealing or
    // recovery (journal/decisions/components.md), and --wide after one to components, views or
    // spills, where one seed in ten finds two known bugs when they are put back
    // (journal/bugs/self-loops-split-components.md). Their gains over ordinary seeds were not
    // otherwise measured.
    @Option(names = "--calm", description = "No faults, and more programs instead.")
    boolean calm;

    @Option(names = "--ambush", description = "Faults that wait for a stage to seal.")
    boolean ambush;

    @Option(names = "--small", description = "Queries are first tried as small ones.")
    boolean small;

    @Option(names = "--tasks", description = "Stages without recursion run as tasks.")
    boolean tasks;

    @Option(names = "--each", description = "Each kind of fault in turn.")
    boolean eachKind;

    @Option(names = "--wide", description = "Awkward graphs, long stages, shared views and spills.")
    boolean wide;

    @Option(
        names = "--drill",
        converter = DrillByName.class,
        description = "An aimed script instead. An unknown name lists them all.")
    @Nullable Drill drill;

    Mode mode() {
      return calm
          ? Mode.CALM
          : ambush
              ? Mode.AMBUSH
              : small ? Mode.SMALL : tasks ? Mode.TASKS : eachKind ? Mode.EACH : Mode.FAULTS;
    }
  }

  static final class DrillByName implements CommandLine.ITypeConverter<Drill> {
    @Override
    public Drill convert(String name) {
      return Drill.named(name);
    }
  }

  public static void main(String[] arguments) {
    CommandLine command = new CommandLine(new SimulateCommand());
    System.exit(command.setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  /** The verdict on the one scenario that {@link Scenario#arguments} describes. */
  public static String verdict(String arguments) {
    SimulateCommand command =
        CommandLine.populateCommand(new SimulateCommand(), arguments.split(" ", -1));
    return command.scenario(command.seed).run().verdict();
  }

  @Override
  public Integer call() {
    CommandLine command = Objects.requireNonNull(spec).commandLine();
    if (grouped && !series.wide) {
      throw new ParameterException(command, "--grouped needs --wide");
    } else if (nodes != 0 && (series.wide || series.drill != null)) {
      throw new ParameterException(
          command, "--wide and --drill choose their own number of nodes, so leave out --nodes");
    }
    return (seeds == 1 ? printTrace() : runMany()) ? 0 : 1;
  }

  private Scenario scenario(long number) {
    if (series.wide) {
      return new WideScenario(number, grouped);
    }
    return series.drill != null
        ? series.drill.seeded(number)
        : new RandomScenario(number, series.mode(), nodes);
  }

  private boolean printTrace() {
    ScenarioResult result = scenario(seed).run();
    result.trace().forEach(System.out::println);
    result.failure().ifPresent(failure -> failure.printStackTrace(System.out));
    System.out.println(result.counters());
    result.excuses().forEach(excuse -> System.out.println("excused: " + excuse));
    System.out.println(result.verdict());
    return result.failure().isEmpty();
  }

  private boolean runMany() {
    List<Scenario> scenarios =
        LongStream.range(seed, seed + seeds).mapToObj(this::scenario).toList();
    ScenarioBatch batch =
        ScenarioBatch.run(scenarios, threads, result -> System.out.println(result.verdict()));
    batch.counters().forEach((what, count) -> System.out.printf("%,15d  %s%n", count, what));
    System.out.printf(
        "%,d of %,d seeds failed, with %,d excuses%n",
        batch.failures().size(), seeds, batch.excuses());
    return batch.failures().isEmpty();
  }
}
