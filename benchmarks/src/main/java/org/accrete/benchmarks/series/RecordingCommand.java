package org.accrete.benchmarks.series;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.accrete.benchmarks.Benchmark;
import org.accrete.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A subcommand that writes or reads the files of a series. */
@Command(mixinStandardHelpOptions = true, sortOptions = false, usageHelpWidth = 100)
abstract class RecordingCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--record",
      paramLabel = "DIR",
      required = true,
      description = "The folder of the series' files.")
  private Path record;

  Terminal terminal() {
    return terminalOf(spec);
  }

  static Terminal terminalOf(CommandSpec spec) {
    return ((Benchmark) spec.root().userObject()).terminal();
  }

  SeriesFolder folder() {
    return new SeriesFolder(record);
  }
}
