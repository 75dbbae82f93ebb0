package org.accrete.benchmarks.series;

import java.io.IOException;
import org.accrete.cli.terminal.CommandFailure;
import picocli.CommandLine.Command;

/** {@code bin/benchmark report}. */
@Command(
    name = "report",
    description = "Print a series' table from all machines' files, which may be in subfolders.")
public final class ReportCommand extends RecordingCommand {
  @Override
  public Integer call() throws IOException {
    String table = new TimeTable(folder()).markdown();
    if (table.isEmpty()) {
      throw CommandFailure.badInput(
          folder().path() + " holds no steps and no limits. Copy each machine's folder into it.");
    }
    terminal().print(table);
    return 0;
  }
}
