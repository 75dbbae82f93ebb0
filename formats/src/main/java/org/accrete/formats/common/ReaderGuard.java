package org.accrete.formats.common;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;

/**
 * Calls a library that reads a binary format. Libraries trust the lengths and links in a file, so a
 * damaged one can make them fail in any way at all; whatever they throw is blamed on the file,
 * except a lack of heap.
 *
 * @param remedy what to tell the user then
 */
public record ReaderGuard(Path file, String format, String remedy) {
  /** They announce each file that they open. Loggers that nobody holds forget their level. */
  private static final List<Logger> SILENCED =
      List.of(Logger.getLogger("io.jhdf"), Logger.getLogger("dev.hardwood"));

  static {
    silenceLibraries();
  }

  /** For whoever uses a library before making a guard. */
  public static void silenceLibraries() {
    SILENCED.forEach(logger -> logger.setLevel(Level.OFF));
  }

  /** A use of the library. */
  public interface Call<T> {
    T run() throws IOException;
  }

  /** A use of the library that hands over rows. */
  public interface Reading {
    void into(Consumer<RowBlock> blocks) throws IOException;
  }

  /** Carries a failure of whoever receives the rows past the blame. */
  private static final class ReceiverFailed extends RuntimeException {
    final RuntimeException failure;

    ReceiverFailed(RuntimeException failure) {
      this.failure = failure;
    }
  }

  public <T> T call(String place, Call<T> call) {
    try {
      return call.run();
    } catch (InputError | ReceiverFailed e) {
      throw e;
    } catch (IOException | RuntimeException | OutOfMemoryError | StackOverflowError e) {
      if (rootOf(e) instanceof OutOfMemoryError) {
        throw FileErrors.tooLargeForHeap(file, place);
      }
      requireReadable();
      throw new InputError(
          file.toString(), "cannot read " + place + " as " + format + ": " + reason(e), remedy);
    }
  }

  public FileSplit split(String place, Reading reading) {
    return blocks -> {
      try {
        call(
            place,
            () -> {
              reading.into(block -> handOver(block, blocks));
              return place;
            });
      } catch (ReceiverFailed e) {
        throw e.failure;
      }
    };
  }

  /** A file that cannot be opened at all is not damaged. */
  private void requireReadable() {
    try {
      InputVersions.open(file).close();
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  private static void handOver(RowBlock block, Consumer<RowBlock> blocks) {
    try {
      blocks.accept(block);
    } catch (RuntimeException e) {
      throw new ReceiverFailed(e);
    }
  }

  private static Throwable rootOf(Throwable failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    return root;
  }

  private static String reason(Throwable failure) {
    Throwable root = rootOf(failure);
    String message = root.getMessage();
    // The runtime's own complaints, about indexes and null pointers, would mean nothing to a user.
    boolean fromRuntime =
        root.getClass().getName().startsWith("java.") && !(root instanceof IOException);
    return message == null || fromRuntime
        ? "it is cut short, damaged or uses an unknown feature"
        : message.replaceAll("\\p{Cc}", " ").replace(" in remote file", "");
  }
}
