package org.accrete.storage.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which failed writes mean that the disk is lost, for an ordinary user who reads German. */
class LostDiskTest {
  private static final String FILE = "parts/file";

  @TempDir Path folder;

  @BeforeEach
  void makeTheFolder() throws IOException {
    Files.createDirectory(folder.resolve("parts"));
  }

  @Test
  void aFolderThatMayNotBeWrittenIsLost() throws Exception {
    assertTrue(folder.resolve("parts").toFile().setReadOnly());
    assertEquals("lost refused", write());
  }

  @Test
  void soIsOneThatGivesAnIoError() throws Exception {
    Files.createSymbolicLink(folder.resolve(FILE), Path.of("/proc/self/mem"));
    assertEquals("lost refused", write());
  }

  @Test
  void soIsOneThatCannotBeListed() throws Exception {
    Files.createFile(folder.resolve("parity"));
    List<IOException> losses = new ArrayList<>();
    FileDisk disk = new FileDisk(folder, FileDisk.NO_LIMIT, losses::add);
    assertEquals(List.of(assertThrows(IOException.class, () -> disk.list("parity"))), losses);
  }

  /** EBADMSG, ESTALE and EUCLEAN, as ext4, NFS and XFS give them. */
  @ParameterizedTest
  @ValueSource(ints = {74, 116, 117})
  void soIsOneWhoseFileSystemIsCorrupt(int errno) {
    List<IOException> losses = new ArrayList<>();
    IOException failure = new FileSystemException(FILE, null, Libc.describe(errno));
    var _ = new DiskErrors(folder, losses::add).noted(failure, FILE);
    assertEquals(List.of(failure), losses);
  }

  @ParameterizedTest
  @ValueSource(strings = {"parts/", FILE})
  void soIsOneThatCanReadNoFileOfAFolderButNotOneWithABadFile(String unreadable) {
    List<IOException> losses = new ArrayList<>();
    DiskErrors.Probe read =
        name -> {
          if (name.startsWith(unreadable)) {
            throw new IOException(Libc.describe(5));
          }
          return name;
        };
    DiskErrors errors = new DiskErrors(folder, losses::add);
    assertThrows(IOException.class, () -> errors.checked(FILE, () -> read.run(FILE), read));
    assertEquals(unreadable.equals(FILE) ? 0 : 1, losses.size());
  }

  @Test
  void aFullOneIsNot() throws Exception {
    Files.createSymbolicLink(folder.resolve(FILE), Path.of("/dev/full"));
    assertEquals("refused", write());
  }

  @Test
  void norIsOneWithASingleFileThatMayNotBeWritten() throws Exception {
    assertTrue(Files.createFile(folder.resolve(FILE)).toFile().setReadOnly());
    assertEquals("refused", write());
  }

  /** In a user namespace of its own, even the superuser has to heed permissions. */
  private String write() throws IOException, InterruptedException {
    ProcessBuilder command =
        new ProcessBuilder(
            "unshare",
            "--user",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:-UsePerfData",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Writer.class.getName(),
            folder.toString());
    command.environment().put("LC_ALL", "C.UTF-8");
    command.environment().put("LANGUAGE", "de");
    Process writer = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String said = new String(writer.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, writer.waitFor());
    return said;
  }

  static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) throws IOException {
      FileDisk disk =
          new FileDisk(Path.of(arguments[0]), FileDisk.NO_LIMIT, _ -> System.out.print("lost "));
      try {
        disk.write(FILE, 0, MemorySegment.ofArray(new byte[1]));
      } catch (IOException _) {
        System.out.print("refused");
      }
    }
  }
}
