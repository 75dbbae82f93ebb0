package org.accrete.server.security;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.accrete.server.FileEvents;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class CredentialsTest {
  @TempDir Path folder;

  @Test
  void theKeyAndTheCertificateAreSynced() throws Exception {
    Path events = folder.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      Credentials.createWithTls(folder.resolve("credentials"));
      recording.stop();
      recording.dump(events);
    }
    List<String> synced =
        RecordingFile.readAllEvents(events).stream()
            .map(event -> String.valueOf(event.getString("path")))
            .filter(path -> path.startsWith(folder.toString()))
            .map(path -> path.substring(path.lastIndexOf('/') + 1))
            .toList();
    assertEquals(
        List.of("node.p12", "credentials", "cluster.pem.new", "credentials"),
        synced.subList(Math.max(0, synced.size() - 4), synced.size()));
  }

  @Test
  void soIsTheNameOfTheirFolder() throws Exception {
    List<String> synced =
        FileEvents.paths(
            "jdk.FileForce",
            folder,
            () -> assertDoesNotThrow(() -> Credentials.create(folder.resolve("credentials"))));
    assertTrue(synced.contains(folder.resolve("credentials/..").toString()), synced.toString());
  }

  @Test
  void filesThatAPowerCutEmptiedAreMadeAgain() throws Exception {
    Credentials credentials = Credentials.create(folder);
    Files.createFile(credentials.keyStore());
    Files.createFile(credentials.certificate());
    assertNotNull(Tls.forNode(Credentials.createWithTls(folder)));
  }
}
