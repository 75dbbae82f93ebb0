package org.accrete.server.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names in a folder. A missing folder has none, and one that cannot be read is an error. */
public final class FolderListing {
  private FolderListing() {}

  public static List<String> names(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.toFile().getName()).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public static List<Matcher> matching(Path folder, Pattern name) throws IOException {
    return names(folder).stream().map(name::matcher).filter(Matcher::matches).toList();
  }
}
