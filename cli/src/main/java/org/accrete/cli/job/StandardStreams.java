package org.accrete.cli.job;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Lets other processes append to the files behind this one's standard output and error. */
final class StandardStreams {
  // Linux's numbers, as Slurm runs nowhere else.
  private static final int GET_FLAGS = 3;
  private static final int SET_FLAGS = 4;
  private static final int APPEND = 0x400;

  private StandardStreams() {}

  /**
   * The descriptor's file, if it has one. From now on the descriptor appends, and so do the copies
   * that the calling shell and srun have. At its own offset it would overwrite what others add.
   */
  static @Nullable String share(int descriptor) throws IOException {
    Path link = Path.of("/proc/self/fd/" + descriptor);
    return Files.isRegularFile(link)
            && fcntl(descriptor, SET_FLAGS, fcntl(descriptor, GET_FLAGS, 0) | APPEND) == 0
        ? Files.readSymbolicLink(link).toString()
        : null;
  }

  @SuppressWarnings("restricted")
  private static int fcntl(int descriptor, int command, int argument) {
    Linker linker = Linker.nativeLinker();
    try {
      return (int)
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow("fcntl"),
                  FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                  Linker.Option.firstVariadicArg(2))
              .invokeExact(descriptor, command, argument);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
