package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.accrete.control.port.ClusterLineage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderModeTest {
  private final Path root;

  DataFolderModeTest(@TempDir Path parent) {
    root = parent.resolve("node");
  }

  @Test
  void aNewFolderIsClosedToOtherUsers() throws IOException {
    assertEquals("rwx------", modeAfterOpening());
  }

  @Test
  void anOpenFolderIsClosedAtTheNextStart() throws IOException {
    new DataFolder(root, ClusterLineage.UNKNOWN).close();
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxrwxr-x"));
    assertEquals("rwx------", modeAfterOpening());
  }

  @Test
  void aFolderLikeTmpIsRefusedAndKeepsItsMode() throws IOException {
    Files.setAttribute(Files.createDirectory(root), "unix:mode", 01777);
    assertThrows(IOException.class, this::modeAfterOpening);
    assertEquals("rwxrwxrwx", mode());
  }

  private String modeAfterOpening() throws IOException {
    new DataFolder(root, ClusterLineage.UNKNOWN).close();
    return mode();
  }

  private String mode() throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(root));
  }
}
