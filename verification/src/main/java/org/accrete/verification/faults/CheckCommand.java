package org.accrete.verification.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Recorder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Runs only the checkers. */
@Command(name = "check", description = "Check a record against every promise.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "RECORD")
  private Path record = Path.of("");

  @Parameters(
      index = "1",
      paramLabel = "FAULTS",
      description = {
        "A line for each: BEGUN ENDED KIND NODES WHAT. Times are Unix seconds by the clients'"
            + " clock. KIND is crash, nuisance, clock, partition, outage, full-disk, addition or"
            + " drain. NODES is HOST:PORT,... or all."
      })
  private Path faults = Path.of("");

  @Override
  public Integer call() throws IOException {
    return check(record, faults);
  }

  /** The exit code. */
  static int check(Path record, Path faults) throws IOException {
    return Verdict.print(history(record, faults), System.out) ? 0 : 1;
  }

  static History history(Path record, Path faults) throws IOException {
    List<Fault> done =
        Files.readAllLines(faults).stream()
            .filter(line -> !line.isBlank())
            .map(Fault::parse)
            .toList();
    return new History(Recorder.read(record), done);
  }
}
