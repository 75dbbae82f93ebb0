package org.accrete.server.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.HistoryPosition;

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

  /**
   * Draws a new secret for the cluster that the lineage names, and replaces or deletes the key for
   * TLS. Secret and lineage are one file, which is replaced last, so no crash leaves an old secret
   * with a new id.
   */
  public void renew(ClusterLineage lineage, boolean withTls) throws IOException {
    Credentials draft =
        new Credentials(Files.createTempDirectory(OwnerOnly.folder(folder), "draft"));
    writeOnce(
        draft.secretFile(),
        Stream.concat(
                Stream.of(HexFormat.of().formatHex(TokenSigner.newSecret())),
                Stream.concat(Stream.of(lineage.cluster()), lineage.replaced().stream())
                    .map(HistoryPosition::format))
            .collect(Collectors.joining("\n")));
    create(draft.folder());
    if (withTls) {
      Tls.generate(draft);
    }
    Files.deleteIfExists(certificate());
    Files.deleteIfExists(keyStore());
    if (withTls) {
      Files.move(draft.keyStore(), keyStore());
      Files.move(draft.certificate(), certificate());
    }
    Files.move(draft.operatorTokenFile(), operatorTokenFile(), StandardCopyOption.ATOMIC_MOVE);
    sync(folder);
    Files.move(draft.secretFile(), secretFile(), StandardCopyOption.ATOMIC_MOVE);
    sync(folder);
    Files.delete(draft.folder());
    Files.deleteIfExists(originFile());
    claimOriginal();
    sync(folder.resolve(".."));
  }

  /**
   * Whether the secret is the very file that was drawn, and no copy of it. A rename keeps a file's
   * inode, and a copy has another. Credentials that have no record of theirs are given one.
   */
  public boolean claimOriginal() throws IOException {
    if (!Files.exists(originFile())) {
      writeOnce(originFile(), inodes() + "\n" + folder.toRealPath());
    }
    return areOriginal();
  }

  /** As {@link #claimOriginal}, but credentials with no record may be a copy. */
  public boolean areOriginal() throws IOException {
    return haveOriginalInodes() && originalIfVisible().equals(this);
  }

  /** False of credentials that are older than {@code accrete move}, and have never taken one. */
  public boolean nameTheirOriginal() {
    return Files.exists(originFile());
  }

  /**
   * Whether the cluster may have begun on one host and then left it under this secret, as it could
   * before {@code accrete init}. Only the operator's {@link #oneHostMarker} rules that out.
   */
  public boolean mayHaveOutgrownAHost() throws IOException {
    return exist() && lineage().cluster() == 0 && !Files.exists(oneHostMarker());
  }

  public Path oneHostMarker() {
    return folder.resolve("one-host");
  }

  /** Records that no cluster under this secret has left its first host. */
  public void markOneHost() throws IOException {
    if (mayHaveOutgrownAHost()) {
      writeOnce(oneHostMarker(), "");
    }
  }

  /** The credentials that these are a copy of, if this machine can read them, or else these. */
  public Credentials originalIfVisible() throws IOException {
    for (String path : origin().stream().skip(1).toList()) {
      Credentials original = new Credentials(Path.of(path));
      // An image of a disk keeps the inodes, so of two that have them, the path decides.
      if (original.exist()
          && !Files.isSameFile(folder, original.folder())
          && (!haveOriginalInodes() || original.haveOriginalInodes())
          && Files.mismatch(secretFile(), original.secretFile()) < 0) {
        return original;
      }
    }
    return this;
  }

  /** The lines after the secret: the cluster's id, and then the ids of those that it replaces. */
  public ClusterLineage lineage() throws IOException {
    List<Long> ids =
        exist() ? secretLines().skip(1).map(HexFormat::fromHexDigitsToLong).toList() : List.of();
    return ids.isEmpty()
        ? ClusterLineage.UNKNOWN
        : new ClusterLineage(ids.getFirst(), ids.subList(1, ids.size()));
  }

  /** Also makes the key and certificate for TLS, unless they exist. */
  public static synchronized Credentials createWithTls(Path folder) throws IOException {
    Credentials credentials = create(folder);
    if (!credentials.haveTls()) {
      // Several nodes may be starting at once, and must all end up with the same.
      try (FileChannel lock =
          FileChannel.open(
              folder.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        lock.lock();
        if (!credentials.haveTls()) {
          Tls.generate(credentials);
        }
      }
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
    return new TokenSigner(HexFormat.of().parseHex(secretLines().findFirst().orElse("")));
  }

  /** The certificate that every node presents, in PEM. It is not secret. */
  public Path certificate() {
    return folder.resolve("cluster.pem");
  }

  Path keyStore() {
    return folder.resolve("node.p12");
  }

  private Stream<String> secretLines() throws IOException {
    return Files.readString(secretFile()).strip().lines();
  }

  private Path secretFile() {
    return folder.resolve("secret");
  }

  /** The original's {@link #inodes}, and its path. */
  private List<String> origin() throws IOException {
    return Files.exists(originFile()) ? Files.readAllLines(originFile()) : List.of();
  }

  private boolean haveOriginalInodes() throws IOException {
    return origin().stream().limit(1).anyMatch(inodes()::equals);
  }

  /** The folder's counts too, since a copy may hold a hard link to the secret. */
  private String inodes() throws IOException {
    return Files.getAttribute(secretFile(), "unix:ino")
        + " "
        + Files.getAttribute(folder, "unix:ino");
  }

  private Path originFile() {
    return folder.resolve("origin");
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
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (AccessDeniedException _) {
      // A folder that may not be listed cannot be synced, and is not one that was just made.
    }
  }
}
