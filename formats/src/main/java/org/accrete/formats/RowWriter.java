package org.accrete.formats;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.accrete.core.columns.RowBlock;
import org.accrete.formats.common.RowEncoder;

/**
 * A file being written. It takes its name only when committed, so that name never holds part of an
 * answer.
 */
public final class RowWriter implements Closeable {
  /** Begins a format on a stream. */
  interface Opening {
    RowEncoder on(OutputStream out) throws IOException;
  }

  private final Path file;
  private final Path temporaryFile;
  private final OutputStream out;
  private final RowEncoder encoder;

  RowWriter(Path file, Opening opening) throws IOException {
    this.file = file;
    temporaryFile = file.resolveSibling("." + UUID.randomUUID() + ".draft");
    out = Files.newOutputStream(temporaryFile);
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

  /** Finishes the file and gives it its name, durably, replacing any file that had it. */
  public void commit() throws IOException {
    commitAll(List.of(this));
  }

  /**
   * Replaces no file until all are on the disk, which may fill as the last of them is finished.
   * Whenever this is stopped, the files that exist are all old or all new.
   */
  public static void commitAll(Collection<RowWriter> writers) throws IOException {
    for (RowWriter writer : writers) {
      writer.finish();
    }
    for (RowWriter writer : writers.stream().skip(1).toList()) {
      if (Files.deleteIfExists(writer.file)) {
        writer.forceFolder();
      }
    }
    for (RowWriter writer : writers) {
      Files.move(writer.temporaryFile, writer.file, StandardCopyOption.ATOMIC_MOVE);
      writer.forceFolder();
    }
  }

  private void forceFolder() throws IOException {
    force(file.resolveSibling(".").toAbsolutePath());
  }

  private void finish() throws IOException {
    encoder.finish();
    out.close();
    force(temporaryFile);
  }

  private static void force(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Removes an uncommitted file if it can, even while other threads write to it. */
  public void discard() {
    temporaryFile.toFile().delete();
  }

  /** Discards the file unless it was committed. */
  @Override
  public void close() throws IOException {
    try (out) {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
