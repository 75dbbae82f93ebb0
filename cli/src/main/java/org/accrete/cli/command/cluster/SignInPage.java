package org.accrete.cli.command.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.accrete.client.api.SignInLink;

/**
 * A file that sends a browser on to a sign-in link. Every user of a machine can read a process's
 * arguments, so the browser is given this file, which only its owner can read.
 */
final class SignInPage {
  /** Nothing in it can end an attribute. */
  private static final Pattern LINK =
      Pattern.compile("(https?|file)://[^\"<>\\s]+#invitation=\\w+");

  private SignInPage() {}

  static void write(Path file, String link) throws IOException {
    if (!LINK.matcher(link).matches()) {
      throw new IOException("it is not a sign-in link");
    }
    replace(
        file,
        "<!doctype html><title>Accrete</title><meta http-equiv=\"refresh\" content=\"0; url=%s\">%n"
            .formatted(link.replace("&", "&amp;"))
            .getBytes(UTF_8));
  }

  /**
   * Saves the console, and returns a link to the file. It is named by its content, so that no
   * cluster can replace the page that holds another's token.
   */
  static String saveConsole(Path folder, byte[] page, SignInLink invitation) throws IOException {
    Path file = folder.resolve(HexFormat.of().formatHex(sha256(page), 0, 16) + ".html");
    replace(file, page);
    return "%s?node=%s#%s"
        .formatted(
            file.toUri(), invitation.plainNode(), URI.create(invitation.url()).getFragment());
  }

  private static byte[] sha256(byte[] content) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(content);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void replace(Path file, byte[] content) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    Path draft = Files.write(Files.createTempFile(folder, "draft", null), content);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
