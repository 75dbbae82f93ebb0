package org.accrete.cli.job;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * The job's output files, which each machine appends to by itself where it can. What goes through
 * srun is lost with the first machine.
 */
record JobOutput(JobPlan plan) {
  ProcessBuilder attach(ProcessBuilder process) {
    return process.redirectOutput(to(plan.output())).redirectError(to(plan.errors()));
  }

  void note(String text) {
    String line = SlurmJob.thisMachine() + ": " + text + "\n";
    File file = to(plan.errors()).file();
    try {
      if (file != null) {
        Files.writeString(file.toPath(), line, StandardOpenOption.APPEND);
        return;
      }
    } catch (IOException _) {
      // It may still get through srun.
    }
    System.err.print(line);
  }

  private static Redirect to(@Nullable String file) {
    return file != null && new File(file).canWrite()
        ? Redirect.appendTo(new File(file))
        : Redirect.INHERIT;
  }
}
