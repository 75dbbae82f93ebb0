package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Pattern;

/**
 * A file that sends a browser on to a sign-in link. Every user of a machine can read a process's
 * arguments, so the browser is given this file, which only its owner can read.
 */
final class SignInPage {
  /** Nothing in it can end an attribute. */
  private static final Pattern LINK = Pattern.compile("https?://[\\w.:\\[\\]-]+/#invitation=\\w+");

  private SignInPage() {}

  static void write(Path file, String link) throws IOException {
    if (!LINK.matcher(link).matches()) {
      throw new IOException("it is not a sign-in link");
    }
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    Path draft = Files.createTempFile(folder, "draft", null);
    Files.writeString(
        draft,
        "<!doctype html><title>Accrete</title><meta http-equiv=\"refresh\" content=\"0; url=%s\">%n"
            .formatted(link));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
