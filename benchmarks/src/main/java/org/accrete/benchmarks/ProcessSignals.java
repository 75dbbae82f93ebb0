package org.accrete.benchmarks;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Pauses processes on Linux. The command {@code kill} would take longer than a short pause. */
public final class ProcessSignals {
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  @SuppressWarnings("restricted")
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT));

  private ProcessSignals() {}

  /** Silences the process without closing its connections. */
  public static void stop(long pid) {
    send(pid, SIGSTOP);
  }

  public static void resume(long pid) {
    send(pid, SIGCONT);
  }

  private static void send(long pid, int signal) {
    if (pid <= 0) {
      throw new IllegalArgumentException("the pid " + pid + " would name a group of processes");
    }
    try {
      KILL.invokeExact((int) pid, signal);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
