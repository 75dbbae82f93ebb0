package org.accrete.formats.common;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the file that a name leads to. A node's opener refuses files that it may not read. */
public interface FileOpener {
  /** For a user's own files, which need no check. */
  FileOpener ANY_FILE =
      new FileOpener() {
        @Override
        public <T> T with(Path name, Use<T> use) throws IOException {
          return use.of(name);
        }
      };

  /** Something done with a file, through a path that is good only during the call. */
  interface Use<T> {
    T of(Path found) throws IOException;
  }

  <T> T with(Path name, Use<T> use) throws IOException;

  /** Whether there is no such file. False where that is unknown, or may not be told. */
  default boolean lacks(Path name) {
    return Files.notExists(name);
  }

  /** The file's version, as far as this machine knows. */
  default FileVersion versionOf(Path found) throws IOException {
    return FileVersion.of(found);
  }

  /** Brings that up to date, which opening a file does ("close-to-open" consistency). */
  default void refresh(Path found) throws IOException {
    FileChannel.open(found).close();
  }
}
