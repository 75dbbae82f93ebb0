package org.accrete.compiler.link;

import java.util.Optional;

/** The user's own files that a program may include. */
@FunctionalInterface
public interface IncludedFiles {
  IncludedFiles NONE = _ -> Optional.empty();

  /**
   * A file's text, if there is such a file.
   *
   * @param path as written, put after the folder in the including file's name, and normalised
   */
  Optional<String> read(String path);

  /** What to read for such a path. It must not be normalised if that would name another file. */
  default String nameOf(String written, String normalised) {
    return normalised;
  }
}
