package org.accrete.server.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.accrete.control.api.Refusal;

/** The only folders whose files a request may have this node read. No request writes a file. */
public record AllowedFolders(List<Path> realFolders) {

  public static AllowedFolders of(List<Path> folders) throws IOException {
    List<Path> real = new ArrayList<>();
    for (Path folder : folders) {
      real.add(folder.toRealPath());
    }
    return new AllowedFolders(List.copyOf(real));
  }

  /**
   * Returns where a path really leads, with every link followed. A path that does not exist is
   * refused in the same words as one that is outside, so a refusal says nothing about the disk.
   */
  public Path check(Path path) {
    try {
      Path real = path.toRealPath();
      if (realFolders.stream().anyMatch(real::startsWith)) {
        return real;
      }
    } catch (IOException _) {
      // Refused below.
    }
    throw outside(path);
  }

  /** Refuses a glob that would have other folders listed. What it matches must still be checked. */
  public void checkPattern(Path pattern) {
    if (pattern.toString().contains("../") || realFolders.stream().noneMatch(pattern::startsWith)) {
      throw outside(pattern);
    }
  }

  private Refusal outside(Path path) {
    return new Refusal(
        Refusal.Kind.FORBIDDEN,
        "%s is not in a folder that the nodes may read %s; the operator names them with --allow"
            .formatted(path, realFolders));
  }
}
