package org.accrete.cli.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.accrete.compiler.link.IncludedFiles;

/** Included files as this machine finds them, where {@code ..} leaves the target of a link. */
public final class LocalIncludes implements IncludedFiles {
  @Override
  public Optional<String> read(String path) {
    return ProgramFile.contents(path);
  }

  @Override
  public String nameOf(String written, String normalised) {
    Path file = Path.of(written).toAbsolutePath();
    Path folder = file.resolveSibling(".");
    Path shorter = Path.of(normalised).resolveSibling(".");
    try {
      return !Files.exists(folder) || (Files.exists(shorter) && Files.isSameFile(folder, shorter))
          ? normalised
          : folder.toRealPath().resolve(file.getFileName()).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
