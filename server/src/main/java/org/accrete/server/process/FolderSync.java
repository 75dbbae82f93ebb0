package org.accrete.server.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes names survive a power cut. Syncing a file does not sync the path to it. */
final class FolderSync {
  private FolderSync() {}

  static void names(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  /** Syncs each folder on the way to this one that may have just been given a new name. */
  static void ancestors(Path folder) throws IOException {
    Path real = folder.toRealPath();
    Object device = Files.getAttribute(real, "unix:dev");
    for (Path each = real.getParent();
        each != null && device.equals(Files.getAttribute(each, "unix:dev"));
        each = each.getParent()) {
      if (Files.isWritable(each) && Files.isReadable(each)) {
        names(each);
      }
    }
  }
}
