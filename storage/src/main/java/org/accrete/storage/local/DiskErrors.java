package org.accrete.storage.local;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Tells a disk that is gone or broken from one that is full, or has one bad file.
 *
 * @param onLoss hears of the former, before the caller does
 */
record DiskErrors(Path root, Consumer<IOException> onLoss) {
  /** The file on which a call that has failed is tried again. */
  private static final String PROBE = "probe";

  private static final List<String> BROKEN =
      Libc.DEVICE_ERRORS.stream().map(Libc::describe).toList();

  interface Call<T> {
    T run() throws IOException;
  }

  interface Probe {
    Object run(String file) throws IOException;
  }

  /**
   * For a call whose I/O error may be one bad sector, which is mended. The disk is broken only if
   * the same call fails on a new file in the same folder too.
   */
  <T> T checked(String name, Call<T> call, Probe onProbe) throws IOException {
    try {
      return call.run();
    } catch (IOException failure) {
      if (isOfDevice(failure)
          && failsToo(Path.of(name).resolveSibling(PROBE).toString(), onProbe)) {
        onLoss.accept(failure);
      }
      throw failure;
    }
  }

  private synchronized boolean failsToo(String name, Probe onProbe) {
    Path probe = root.resolve(name);
    try {
      Files.write(probe, new byte[1]);
      var _ = onProbe.run(name);
      Files.deleteIfExists(probe);
      return false;
    } catch (IOException failure) {
      return isOfDevice(failure);
    }
  }

  /** A node that cannot list its files does not know what it has, and can serve none of them. */
  IOException notedOfListing(IOException failure) {
    if (failure instanceof NotDirectoryException || failure instanceof AccessDeniedException) {
      onLoss.accept(failure);
      return failure;
    }
    return noted(failure);
  }

  IOException noted(IOException failure) {
    return noted(failure, root);
  }

  /** For a failure to change this file. A wrong permission on the file alone is no loss. */
  IOException noted(IOException failure, String name) {
    Path folder = Objects.requireNonNull(root.resolve(name).getParent());
    return noted(failure, Files.isDirectory(folder) ? folder : root);
  }

  private IOException noted(IOException failure, Path folder) {
    if (failure instanceof NoSuchFileException
        || isOfDevice(failure)
        || !Files.isWritable(folder)) {
      onLoss.accept(failure);
    }
    return failure;
  }

  private static boolean isOfDevice(IOException failure) {
    return BROKEN.stream().anyMatch(failure.toString()::contains);
  }
}
