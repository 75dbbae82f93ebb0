package org.accrete.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;

/**
 * Puts the threads that do bulk work behind those that answer heartbeats, so that a host with no
 * processor to spare is slow without being silent. Only Linux has a niceness for each thread.
 */
public final class ThreadPriority {
  private static final int EXTRA_NICENESS = 5;
  private static final int BY_THREAD = 0;
  private static final int THIS_THREAD = 0;

  /** The first thread has the process's id, and is never lowered. */
  private static final int FIRST_THREAD = (int) ProcessHandle.current().pid();

  private static final Optional<MethodHandle> GET_PRIORITY =
      function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final Optional<MethodHandle> SET_PRIORITY =
      function("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));

  private ThreadPriority() {}

  /**
   * Puts the calling thread behind the rest of the process for good, unless the system refuses.
   * Doing so again changes nothing. Linux has no niceness above 19, and takes that for any more.
   */
  public static void lower() {
    try {
      if (GET_PRIORITY.isPresent() && SET_PRIORITY.isPresent()) {
        int usual = (int) GET_PRIORITY.get().invokeExact(BY_THREAD, FIRST_THREAD);
        int own = (int) GET_PRIORITY.get().invokeExact(BY_THREAD, THIS_THREAD);
        SET_PRIORITY
            .get()
            .invokeExact(BY_THREAD, THIS_THREAD, Math.max(own, usual + EXTRA_NICENESS));
      }
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Makes the same threads as the factory does, but with a lower priority. */
  public static ThreadFactory lowered(ThreadFactory threads) {
    return task ->
        threads.newThread(() -> {
          lower();
          task.run();
        });
  }

  @SuppressWarnings("restricted")
  private static Optional<MethodHandle> function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .filter(_ -> System.getProperty("os.name", "").equals("Linux"))
        .map(address -> linker.downcallHandle(address, signature));
  }
}
