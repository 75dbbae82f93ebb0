package org.accrete.formats.hdf5;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;

/**
 * Refuses a file that its writer has not closed, whose datasets may have their full size and not
 * yet their values. It takes no lock itself, since that could make the writer fail.
 */
final class UnfinishedFiles {
  private static final Path LOCKS = Path.of("/proc/locks");
  private static final int VERSION_AT = 8;

  /** Open for writing, in the usual way or beside readers. */
  private static final int WRITE_FLAGS = 0b101;

  private UnfinishedFiles() {}

  static void refuse(Path path, FileChannel file, long superblock) throws IOException {
    ByteBuffer start = ByteBuffer.allocate(24);
    file.read(start, superblock);
    int version = start.get(VERSION_AT);
    int flags = start.get(version < 2 ? 20 : 11);
    // Before version 3, some libraries left the flag set in the files that they closed.
    if ((flags & WRITE_FLAGS) != 0
        && (version >= 3 || isLocked(path) || OpenFiles.hasWriter(path))) {
      throw new InputError(
          path.toString(),
          "the file is open for writing, or its writer died",
          "Load it once it is closed. If the writer is gone and you trust the file, run h5clear"
              + " -s.");
    }
  }

  /** Only the locks of this machine are seen. Some file systems list another device than stat's. */
  private static boolean isLocked(Path path) throws IOException {
    if (!Files.isReadable(LOCKS)) {
      return false;
    }
    String inode = Long.toUnsignedString((Long) Files.getAttribute(path, "unix:ino"));
    try (Stream<String> locks = Files.lines(LOCKS)) {
      return locks.anyMatch(Pattern.compile(" WRITE .*:" + inode + " ").asPredicate());
    }
  }
}
