package org.accrete.formats;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.accrete.base.columns.RowBlock;
import org.accrete.formats.common.Encoder;

/**
 * A file being written. It takes its name only when committed, so that name never holds part of an
 * answer.
 */
public final class RowWriter implements Closeable {
  /** Begins a format on a stream. */
  interface Opening {
    Encoder on(OutputStream out) throws IOException;
  }

  private final Path file;
  private final Path draft;
  private final OutputStream out;
  private final Encoder encoder;

  RowWriter(Path file, Opening opening) throws IOException {
    this.file = file;
    draft = file.resolveSibling("." + UUID.randomUUID() + ".draft");
    out = Files.newOutputStream(draft);
    try {
      encoder = opening.on(out);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Safe for any thread. Blocks written at the same time may have their rows interleaved. */
  public void write(RowBlock block) throws IOException {
    encoder.write(block);
  }

  /** Finishes the file and gives it its name, replacing any file that had it. */
  public void commit() throws IOException {
    encoder.finish();
    out.close();
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Discards the file unless it was committed. */
  @Override
  public void close() throws IOException {
    try (out) {
      Files.deleteIfExists(draft);
    }
  }
}
