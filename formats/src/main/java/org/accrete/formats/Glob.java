package org.accrete.formats;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.PatternSyntaxException;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileErrors;

/**
 * Expands {@code *}, {@code ?}, {@code [0-9]} and <code>{a,b}</code> in a path, as a shell does.
 */
final class Glob {
  private Glob() {}

  static List<Path> expand(Path folder, String pattern) {
    try {
      if (Files.exists(folder.resolve(pattern))) {
        return List.of(folder.resolve(pattern));
      }
      Path steps = Path.of(pattern);
      List<Path> found = List.of(steps.isAbsolute() ? steps.getRoot() : folder);
      for (Path step : steps) {
        found =
            found.stream().flatMap(parent -> matches(parent, step.toString()).stream()).toList();
      }
      return found.stream().filter(Files::isRegularFile).sorted().toList();
    } catch (InvalidPathException | PatternSyntaxException e) {
      throw new InputError(
          FileErrors.excerpt(pattern),
          "this is neither a file's name nor a pattern",
          "Write something like filename=\"trees/tree_*.dat\".");
    }
  }

  private static List<Path> matches(Path parent, String step) {
    if (!step.matches(".*[*?\\[{].*")) {
      return List.of(parent.resolve(step));
    }
    if (!Files.isDirectory(parent)) {
      return List.of();
    }
    List<Path> matches = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(parent, step)) {
      for (Path entry : entries) {
        if (step.startsWith(".") || !entry.getFileName().toString().startsWith(".")) {
          matches.add(entry);
        }
      }
    } catch (IOException e) {
      throw FileErrors.unreadable(parent, e);
    } catch (DirectoryIteratorException e) {
      throw FileErrors.unreadable(parent, Objects.requireNonNull(e.getCause()));
    }
    return matches;
  }
}
