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
  private static final MethodHandle OPEN =
      function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE = function("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private final int descriptor;

  private FileHandle(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Whatever the path leads to now, with every link followed. */
  public static FileHandle of(Path path) throws IOException {
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_PATH | O_CLOEXEC);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    if (descriptor < 0) {
      throw new NoSuchFileException(path.toString());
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
