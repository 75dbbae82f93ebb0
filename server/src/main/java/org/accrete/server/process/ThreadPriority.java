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
  private static final int NICENESS = 5;
  private static final int BY_THREAD = 0;
  private static final int THIS_THREAD = 0;

  @SuppressWarnings("restricted")
  private static final Optional<MethodHandle> SET_PRIORITY =
      Linker.nativeLinker()
          .defaultLookup()
          .find("setpriority")
          .filter(_ -> System.getProperty("os.name", "").equals("Linux"))
          .map(function ->
              Linker.nativeLinker()
                  .downcallHandle(
                      function, FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT)));

  private ThreadPriority() {}

  /** Lowers the calling thread's priority for good, unless the system refuses. */
  public static void lower() {
    try {
      if (SET_PRIORITY.isPresent()) {
        SET_PRIORITY.get().invokeExact(BY_THREAD, THIS_THREAD, NICENESS);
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
}
