package org.accrete.formats.hdf5;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The files that this machine's processes have open, as far as Linux shows them to this user. */
final class OpenFiles {
  private static final Path PROCESSES = Path.of("/proc");
  private static final int MOST_REMEMBERED = 1 << 12;

  /** A search is slow, and a load opens a file often. HDF5 changes one as it opens it to write. */
  private static final Map<Path, FileTime> FOUND_CLOSED = new ConcurrentHashMap<>();

  private OpenFiles() {}

  static boolean hasWriter(Path path) throws IOException {
    Path file = path.toRealPath();
    FileTime changed = Files.getLastModifiedTime(file);
    if (changed.equals(FOUND_CLOSED.get(file))) {
      return false;
    }
    if (anyIn(PROCESSES, process -> anyIn(process.resolve("fd"), link -> writes(link, file)))) {
      return true;
    }
    if (FOUND_CLOSED.size() >= MOST_REMEMBERED) {
      FOUND_CLOSED.clear();
    }
    FOUND_CLOSED.put(file, changed);
    return false;
  }

  private static boolean anyIn(Path folder, Predicate<Path> test) {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.anyMatch(test);
    } catch (IOException | UncheckedIOException _) {
      // It is no process, or is another user's, or has ended.
      return false;
    }
  }

  /** A descriptor's link has the permissions with which its file was opened. */
  private static boolean writes(Path link, Path file) {
    try {
      return Files.readSymbolicLink(link).equals(file)
          && Files.getPosixFilePermissions(link, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE)
          // Meanwhile its number may have been given to another file.
          && Files.readSymbolicLink(link).equals(file);
    } catch (IOException _) {
      return false;
    }
  }
}
