package org.accrete.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Ends the process at once. A cluster recovers from a dead node, but not from one that answers
 * heartbeats with a broken agent inside.
 */
public final class FatalExit {
  private static final Logger LOG = Logger.getLogger(FatalExit.class.getName());

  /** {@code EX_SOFTWARE}, which a service manager answers with a restart. */
  private static final int EXIT_CODE = 70;

  private static final FileOutputStream STANDARD_ERROR = new FileOutputStream(FileDescriptor.err);
  private static final byte[] HEAP_EXHAUSTED =
      "SEVERE stopping: the heap is too full to say more\n".getBytes(UTF_8);

  private FatalExit() {}

  /** For threads that libraries start, which would otherwise die unnoticed. */
  public static void whenAnyThreadRunsOutOfMemory() {
    // Halting loads this class, which a full heap would not allow.
    try {
      Class.forName("java.lang.Shutdown");
    } catch (ClassNotFoundException _) {
      // Another JVM halts in another way.
    }
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      if (failure instanceof OutOfMemoryError) {
        because(thread.getName(), failure);
      }
      LOG.log(Level.WARNING, "thread " + thread.getName() + " failed", failure);
    });
  }

  public static void because(String where, Throwable failure) {
    try {
      halt(reasonFor(where, failure), failure);
    } catch (OutOfMemoryError _) {
      haltWithoutAllocating();
    }
  }

  /** The JVM reports a mapped page that cannot be read with this error, and names no file. */
  static String reasonFor(String where, Throwable failure) {
    return failure instanceof InternalError
            && String.valueOf(failure.getMessage()).contains("unsafe memory access")
        ? "a file in the data folder was cut short, or could not be read; have the disk checked,"
            + " and start the node again, which replaces damaged files"
        : "a defect in " + where + "; please report this";
  }

  /** Staying would fail every load and query that gives this node something to keep. */
  public static void withoutDisk(IOException failure) {
    halt("the data folder is gone or broken; start the node again on a sound disk", failure);
  }

  /** The entry's checksum was right, so it is from another release, and the log must be kept. */
  public static void withUnreadableLog(RuntimeException failure) {
    halt("this release cannot read the coordinators' log; start the one that wrote it", failure);
  }

  /** Another process may have this node's name by now. */
  public static void afterMove() {
    halt(
        "the cluster has moved, or was recovered; start this node again at the address that it has"
            + " now",
        null);
  }

  private static void halt(String reason, @Nullable Throwable failure) {
    try {
      LOG.log(Level.SEVERE, "stopping: " + reason, failure);
    } catch (OutOfMemoryError _) {
      haltWithoutAllocating();
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }

  private static void haltWithoutAllocating() {
    try {
      STANDARD_ERROR.write(HEAP_EXHAUSTED);
    } catch (IOException _) {
      // There is nowhere else to say it.
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
