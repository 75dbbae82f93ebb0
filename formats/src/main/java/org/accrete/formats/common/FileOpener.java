package org.accrete.formats.common;

import java.io.IOException;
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
}
