package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.util.FileUtils;

/**
 * Where a coordinator keeps its log: {@code log}, a {@code reserve} of disk space, and the last log
 * that was found {@code damaged}.
 */
record LogFolder(Path root) {
  /** Enough to commit the dropping of whatever filled the disk. */
  private static final int RESERVE_BYTES = 8 << 20;

  private static final int WORKING_BYTES = 2 << 20;

  Path log() {
    return root.resolve("log");
  }

  Path damaged() {
    return root.resolve("damaged");
  }

  /** A file that the operator makes to say that this disk has not been rolled back. */
  Path trustFile() {
    return root.resolve("trust-this-disk");
  }

  /** Whether an empty log here is a loss, and not a cluster's first start. */
  boolean hadLog() {
    return Files.exists(damaged());
  }

  boolean hasLog() {
    return Files.exists(log().resolve(RatisIds.GROUP.getUuid().toString()));
  }

  boolean isFull() {
    return root.toFile().exists() && root.toFile().getUsableSpace() < WORKING_BYTES;
  }

  /** Sets space aside if there is plenty, and gives it up if there is none. */
  void prepare() throws IOException {
    Files.createDirectories(log());
    Path reserve = root.resolve("reserve");
    if (isFull()) {
      Files.deleteIfExists(reserve);
    } else if (!Files.exists(reserve) && root.toFile().getUsableSpace() > 4L * RESERVE_BYTES) {
      Files.write(reserve, new byte[RESERVE_BYTES]);
    }
  }

  void setLogAside() throws IOException {
    FileUtils.deleteFully(damaged());
    Files.move(log(), damaged());
  }
}
