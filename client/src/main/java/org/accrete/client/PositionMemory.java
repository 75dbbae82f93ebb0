package org.accrete.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.Optional;

/**
 * The furthest position that a client has seen. It goes with every request, so a cluster that was
 * restored whole, or a copy that runs under the same identity, refuses this client. Safe for any
 * thread.
 */
public final class PositionMemory {
  private final Optional<Path> file;
  private volatile Optional<SeenPosition> furthest;

  private PositionMemory(Optional<Path> file) {
    this.file = file;
    furthest = file.flatMap(PositionMemory::read);
  }

  /** Lasts as long as this object. */
  public static PositionMemory temporary() {
    return new PositionMemory(Optional.empty());
  }

  /** Has a file for each token, so the new tokens of a recovered cluster begin afresh. */
  public static PositionMemory in(Path folder, String token) {
    String name = HexFormat.of().formatHex(BoundToken.hmac(new byte[1], token), 0, 16);
    return new PositionMemory(Optional.of(folder.resolve(name)));
  }

  Optional<SeenPosition> furthest() {
    return furthest;
  }

  synchronized void note(SeenPosition position) {
    if (furthest
        .filter(known -> known.cluster() == position.cluster())
        .filter(known -> known.version() >= position.version())
        .isEmpty()) {
      furthest = Optional.of(position);
      file.ifPresent(path -> write(path, position));
    }
  }

  private static Optional<SeenPosition> read(Path file) {
    try {
      return SeenPosition.parse(Files.readString(file));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static void write(Path file, SeenPosition position) {
    Path draft = Path.of(file + "." + ProcessHandle.current().pid());
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
      Files.move(Files.writeString(draft, position.text()), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException _) {
      // A user with no home to write in is served as a new client is.
    }
  }
}
