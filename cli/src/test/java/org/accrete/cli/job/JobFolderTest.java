package org.accrete.cli.job;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobFolderTest {
  @TempDir Path path;

  @ParameterizedTest
  @ValueSource(strings = {"runs", "locks", "logs", "credentials"})
  void aProjectWithALikeNamedFolderIsNotTaken(String name) throws IOException {
    Files.createDirectories(path.resolve(name).resolve("1"));
    assertFalse(new JobFolder(path).isOursOrEmpty());
  }

  @Test
  void aFolderIsTakenAtEachStepOfItsMaking() throws IOException {
    JobFolder folder = new JobFolder(path.resolve("new"));
    assertTrue(folder.isOursOrEmpty());
    Files.createDirectories(folder.path().resolve("locks"));
    assertTrue(folder.isOursOrEmpty());
    folder.launcherLock().close();
    assertTrue(folder.isOursOrEmpty());
  }
}
