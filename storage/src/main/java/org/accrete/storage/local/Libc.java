package org.accrete.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import org.accrete.core.memory.Pager;
import org.jspecify.annotations.Nullable;

/**
 * Raw memory from the C library. Unlike an arena's, it is freed without stopping other threads, and
 * on Linux large blocks can have huge pages.
 */
@SuppressWarnings("restricted")
final class Libc {
  static final long HUGE_PAGE_BYTES = 2 << 20;

  /** Elsewhere the flags are BSD's, and there are no huge pages or holes. */
  private static final boolean LINUX = System.getProperty("os.name", "").equals("Linux");

  /**
   * The errors of a device that is broken or gone, or of a corrupt file system: EIO, ENXIO, ENODEV,
   * EROFS, EBADMSG, ENOTCONN, ESTALE, EUCLEAN, EREMOTEIO and ENOMEDIUM, as Linux numbers them.
   */
  static final List<Integer> DEVICE_ERRORS = List.of(5, 6, 19, 30, 74, 107, 116, 117, 121, 123);

  private static final int READ_WRITE = 0x3;
  private static final int SHARED = 0x1;
  private static final int FIXED = 0x10;
  private static final int PRIVATE_ANONYMOUS_UNRESERVED = LINUX ? 0x4022 : 0x1002;
  private static final int ADVISE_RANDOM = 1;
  private static final int ADVISE_NEEDED = 3;
  private static final int ADVISE_HUGE_PAGES = 14;

  private static final int OPEN_READ_WRITE = 0x2;
  private static final int PUNCH_HOLE = 0x3;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle CALLOC = link("calloc", JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MethodHandle MEMSET =
      link("memset", JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MMAP =
      link("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MADVISE =
      link("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle OPEN = link("open", JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final MethodHandle STRERROR = link("strerror", JAVA_LONG, JAVA_INT);
  private static final MethodHandle STRLEN = link("strlen", JAVA_LONG, JAVA_LONG);
  private static final @Nullable MethodHandle FALLOCATE =
      LINUX ? link("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG) : null;

  static final long PAGE_BYTES = call(() -> (int) link("getpagesize", JAVA_INT).invokeExact());

  private Libc() {}

  /** Zeroed memory, or 0 if there is none. */
  static long calloc(long bytes) {
    return call(() -> (long) CALLOC.invokeExact(1L, bytes));
  }

  static void free(long address) {
    call(() -> {
      FREE.invokeExact(address);
      return 0;
    });
  }

  /** Unlike a segment's {@code fill}, this does not keep a stopped JVM waiting until it is done. */
  static void clear(long address, long bytes) {
    call(() -> (long) MEMSET.invokeExact(address, 0, bytes));
  }

  /** Zeroed huge pages that take no memory until they are touched, or 0 if there are none. */
  static long reserve(long bytes) {
    long start = map(0, bytes + HUGE_PAGE_BYTES, PRIVATE_ANONYMOUS_UNRESERVED, -1, 0);
    if (start == MAP_FAILED) {
      return 0;
    }
    long aligned = Math.ceilDiv(start, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    adviseHugePages(aligned, bytes);
    return aligned;
  }

  /** Makes reserved addresses as they were at first, whatever memory or file they show now. */
  static void renew(long address, long bytes) {
    if (map(address, bytes, PRIVATE_ANONYMOUS_UNRESERVED | FIXED, -1, 0) == MAP_FAILED) {
      throw new IllegalStateException("the system refuses to map " + bytes + " bytes of memory");
    }
    adviseHugePages(address, bytes);
  }

  /** A fault reads only its own page: those around it belong to other partitions. */
  static boolean mapFile(long address, long bytes, int descriptor, long offset) {
    boolean mapped = map(address, bytes, SHARED | FIXED, descriptor, offset) != MAP_FAILED;
    call(() -> (int) MADVISE.invokeExact(address, bytes, ADVISE_RANDOM));
    return mapped;
  }

  /** A descriptor for reading and writing, or a negative number. */
  static int open(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(file.toString()).address();
      return (int) call(() -> (int) OPEN.invokeExact(name, OPEN_READ_WRITE));
    }
  }

  /** An error's text in the process's language, which is all that the JDK tells of its number. */
  static String describe(int error) {
    long text = call(() -> (long) STRERROR.invokeExact(error));
    byte[] bytes = segment(text, call(() -> (long) STRLEN.invokeExact(text))).toArray(JAVA_BYTE);
    return new String(bytes, Charset.forName(System.getProperty("native.encoding"), UTF_8));
  }

  static void punchHole(int descriptor, long offset, long bytes) {
    MethodHandle fallocate = FALLOCATE;
    if (fallocate != null) {
      call(() -> (int) fallocate.invokeExact(descriptor, PUNCH_HOLE, offset, bytes));
    }
  }

  /** Starts to read the file behind these addresses into the system's cache. */
  static void readAhead(long address, long bytes) {
    for (long done = 0; done < bytes; done += Pager.READ_AHEAD_BYTES) {
      long from = address + done;
      long length = Math.min(Pager.READ_AHEAD_BYTES, bytes - done);
      call(() -> (int) MADVISE.invokeExact(from, length, ADVISE_NEEDED));
    }
  }

  private static long map(long address, long bytes, int flags, int descriptor, long offset) {
    return call(
        () -> (long) MMAP.invokeExact(address, bytes, READ_WRITE, flags, descriptor, offset));
  }

  static void adviseHugePages(long address, long bytes) {
    if (LINUX) {
      call(() -> (int) MADVISE.invokeExact(address, bytes, ADVISE_HUGE_PAGES));
    }
  }

  static MemorySegment segment(long address, long bytes) {
    return MemorySegment.ofAddress(address).reinterpret(bytes);
  }

  private interface Call {
    long run() throws Throwable;
  }

  private static long call(Call call) {
    try {
      return call.run();
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... arguments) {
    return link(name, FunctionDescriptor.of(result, arguments));
  }

  private static MethodHandle link(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
