package org.accrete.server.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A cluster's secrets, in one folder that is copied to every node. Analysts get only a token and,
 * where TLS is on, the {@linkplain #certificate certificate}.
 */
public record Credentials(Path folder) {

  /** Makes the secret and the operator's token, unless they exist. Enough for loopback. */
  public static Credentials create(Path folder) throws IOException {
    Credentials credentials = new Credentials(folder);
    Files.createDirectories(folder);
    if (!credentials.exist()) {
      writeOnce(credentials.secretFile(), HexFormat.of().formatHex(TokenSigner.newSecret()));
    }
    if (!Files.exists(credentials.operatorTokenFile())) {
      writeOnce(credentials.operatorTokenFile(), credentials.tokens().operator());
    }
    return credentials;
  }

  /** Also makes the key and certificate for TLS, unless they exist. */
  public static Credentials createWithTls(Path folder) throws IOException {
    Credentials credentials = create(folder);
    if (!credentials.haveTls()) {
      Tls.generate(credentials);
    }
    return credentials;
  }

  public boolean exist() {
    return Files.isReadable(secretFile());
  }

  public boolean haveTls() {
    return Stream.of(keyStore(), certificate())
        .allMatch(file -> Files.isReadable(file) && file.toFile().length() > 0);
  }

  public String operatorToken() throws IOException {
    return Files.readString(operatorTokenFile()).strip();
  }

  public TokenSigner tokens() throws IOException {
    return new TokenSigner(HexFormat.of().parseHex(Files.readString(secretFile()).strip()));
  }

  /** The certificate that every node presents, in PEM. It is not secret. */
  public Path certificate() {
    return folder.resolve("cluster.pem");
  }

  Path keyStore() {
    return folder.resolve("node.p12");
  }

  private Path secretFile() {
    return folder.resolve("secret");
  }

  private Path operatorTokenFile() {
    return folder.resolve("operator.token");
  }

  /** Only the owner may read the file. Of several nodes that start together, the first wins. */
  private static void writeOnce(Path file, String text) throws IOException {
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path draft = Files.createTempFile(folder, "draft", null);
    Files.writeString(draft, text + "\n", StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    try {
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException _) {
      // Theirs stands.
    } finally {
      Files.delete(draft);
    }
    // The folder may be as new as the file.
    sync(folder);
    sync(folder.resolve(".."));
  }

  /** Makes a file's bytes, or a folder's names, survive a power cut. */
  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (AccessDeniedException _) {
      // A folder that may not be listed cannot be synced, and is not one that was just made.
    }
  }
}
