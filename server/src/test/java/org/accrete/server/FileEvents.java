package org.accrete.server;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** What the process asks of the file system, as the JVM's flight recorder sees it. */
public final class FileEvents {
  private FileEvents() {}

  /** The paths that events of this kind name while the action runs. */
  public static List<String> paths(String event, Path scratch, Runnable action) throws IOException {
    Path file = scratch.resolve("recording.jfr");
    try (Recording recording = new Recording()) {
      recording.enable(event).withThreshold(Duration.ZERO).with("throttle", "off");
      recording.start();
      action.run();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .filter(each -> each.hasField("path"))
        .map(each -> String.valueOf(each.getString("path")))
        .distinct()
        .toList();
  }
}
