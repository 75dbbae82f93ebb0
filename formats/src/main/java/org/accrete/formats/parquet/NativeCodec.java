package org.accrete.formats.parquet;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.accrete.core.rows.InputError;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/**
 * Loads the native libraries of Zstandard and Snappy. Each unpacks itself into a folder, which must
 * allow programs to run. Hardened machines forbid that in the temporary folder.
 */
enum NativeCodec {
  ZSTANDARD("ZstdTempFolder"),
  SNAPPY("org.xerial.snappy.tempdir");

  private final String folderProperty;

  @SuppressWarnings("ImmutableEnumChecker")
  private volatile boolean isLoaded;

  NativeCodec(String folderProperty) {
    this.folderProperty = folderProperty;
  }

  /** Must precede every use of the library. */
  void load() {
    if (isLoaded) {
      return;
    }
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    Path folder =
        List.of(temporary, Path.of(System.getProperty("user.home"), ".cache", "accrete")).stream()
            .filter(NativeCodec::runsPrograms)
            .findFirst()
            .orElseThrow(() -> unusable(temporary, "it is mounted noexec, or cannot be written"));
    System.getProperties().putIfAbsent(folderProperty, folder.toString());
    try {
      if (this == ZSTANDARD) {
        Native.load();
      } else {
        Snappy.maxCompressedLength(0);
      }
    } catch (LinkageError | SnappyError e) {
      throw unusable(folder, String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
    isLoaded = true;
  }

  private static boolean runsPrograms(Path folder) {
    try {
      Path probe = Files.createTempFile(Files.createDirectories(folder), "accrete", ".probe");
      boolean runs = probe.toFile().setExecutable(true) && Files.isExecutable(probe);
      Files.delete(probe);
      return runs;
    } catch (IOException _) {
      return false;
    }
  }

  private static InputError unusable(Path folder, String reason) {
    return new InputError(
        folder.toString(),
        "the library that compresses Parquet cannot be loaded from this folder: " + reason,
        "Start Accrete with TMPDIR set to a folder that has room, and from which programs may"
            + " run.");
  }
}
