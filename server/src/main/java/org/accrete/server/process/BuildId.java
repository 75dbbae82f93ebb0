package org.accrete.server.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.zip.ZipFile;

/**
 * Names the code that a node runs. Frames have no version of their own, and nodes must agree on
 * every hash and plan besides, so only nodes of one build can work together.
 */
public final class BuildId {
  /** Every module but those that a tool puts on top of the command. */
  private static final Pattern NODE_JAR =
      Pattern.compile("accrete-(?!verification|benchmarks).*\\.jar");

  private BuildId() {}

  /** The same wherever and whenever the same classes were packed. */
  public static String current() throws IOException {
    return of(System.getProperty("java.class.path"));
  }

  static String of(String classPath) throws IOException {
    long sum = 0;
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      if (NODE_JAR.matcher(String.valueOf(Path.of(entry).getFileName())).matches()) {
        try (ZipFile jar = new ZipFile(entry)) {
          sum +=
              jar.stream()
                  .filter(file -> file.getName().endsWith(".class"))
                  .mapToLong(file -> file.getCrc())
                  .sum();
        }
      }
    }
    return HexFormat.of().toHexDigits((int) sum);
  }
}
