package org.accrete.cli.job;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.terminal.CommandFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MachineAgentTest {
  @TempDir Path path;

  /** Where each machine keeps its locks to itself, the launcher's lock looks free, as here. */
  @Test
  @Timeout(60)
  void aMachineThatDoesNotSeeTheLaunchersLockEndsTheJobAndStartsNoNode()
      throws IOException, InterruptedException {
    JobFolder folder = new JobFolder(path);
    Files.createDirectories(folder.credentials().folder());
    JobPlan plan =
        new JobPlan(
            "1",
            List.of(new JobPlan.Machine(SlurmJob.thisMachine(), "127.0.0.1")),
            1,
            path.toString(),
            new LocalClusterConfig.Settings(1, 0, 0, 1, 0, true, List.of(), null, 0, 0, 0),
            List.of(),
            Map.of(),
            0,
            0,
            false,
            null,
            null);
    folder.begin(0, plan);

    new MachineAgent(folder, 0).run();

    Ending ending = folder.ending(0).orElseThrow();
    assertEquals(CommandFailure.BAD_INPUT, ending.exitCode());
    assertTrue(ending.reason().contains("locks do not reach across machines"), ending.reason());
    assertFalse(Files.exists(folder.log(0)));
  }
}
