package org.accrete.server.security;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Holds on to one file or folder, whatever happens to its name. So what was checked is what is
 * used, even if somebody swaps in a link meanwhile. It is Linux's {@code O_PATH} descriptor, which
 * reads nothing and does not wait for a pipe.
 */
public final class FileHandle implements AutoCloseable {
  private static final int O_PATH = 0x200000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int O_NOFOLLOW =
      System.getProperty("os.arch").matches("aarch64|ppc64.*") ? 0x8000 : 0x20000;
  private static final int AT_FDCWD = -100;
  private static final MethodHandle OPEN_AT =
      function("openat", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE = function("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private final int descriptor;

  private FileHandle(int descriptor) {
    this.descriptor = descriptor;
  }

  /**
   * Whatever the path leads to now. Links are resolved as text, and the kernel follows none: one
   * through {@code /proc} could take it to another mount namespace, where paths mean other files.
   */
  public static FileHandle of(Path path) throws IOException {
    Path real = path.toRealPath();
    FileHandle reached = openAt(AT_FDCWD, Path.of("/"));
    for (Path step : real) {
      try (FileHandle folder = reached) {
        reached = openAt(folder.descriptor, step);
      }
    }
    return reached;
  }

  /** Given a link, it holds the link itself, which can be neither read nor entered. */
  private static FileHandle openAt(int folder, Path name) throws IOException {
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      descriptor =
          (int)
              OPEN_AT.invokeExact(
                  folder, arena.allocateFrom(name.toString()), O_PATH | O_NOFOLLOW | O_CLOEXEC);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    if (descriptor < 0) {
      throw new NoSuchFileException(name.toString());
    }
    return new FileHandle(descriptor);
  }

  /** A path that leads to this very file, until the handle is closed. */
  public Path path() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  /** Where the file is, by a path without links. */
  public Path location() throws IOException {
    return Files.readSymbolicLink(path());
  }

  @Override
  public void close() {
    try {
      CLOSE.invokeExact(descriptor);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
