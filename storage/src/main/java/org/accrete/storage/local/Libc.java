package org.accrete.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Raw memory from the C library. Unlike an arena's, it is freed without stopping other threads, and
 * on Linux large blocks can have huge pages.
 */
@SuppressWarnings("restricted")
final class Libc {
  static final long HUGE_PAGE_BYTES = 2 << 20;

  /** The flags below are Linux's. */
  private static final boolean LINUX = System.getProperty("os.name", "").equals("Linux");

  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS_UNRESERVED = 0x4022;
  private static final int ADVISE_NOT_NEEDED = 4;
  private static final int ADVISE_HUGE_PAGES = 14;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle CALLOC = link("calloc", JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MethodHandle MMAP =
      link("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MADVISE =
      link("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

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

  /** Zeroed huge pages that take no memory until they are touched, or 0 if there are none. */
  static long reserve(long bytes) {
    long padded = bytes + HUGE_PAGE_BYTES;
    long start =
        LINUX
            ? call(() ->
                (long)
                    MMAP.invokeExact(0L, padded, READ_WRITE, PRIVATE_ANONYMOUS_UNRESERVED, -1, 0L))
            : MAP_FAILED;
    if (start == MAP_FAILED) {
      return 0;
    }
    long aligned = Math.ceilDiv(start, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    call(() -> (int) MADVISE.invokeExact(aligned, bytes, ADVISE_HUGE_PAGES));
    return aligned;
  }

  /** Gives reserved pages back to the system, after which they read as zeros. */
  static void discard(long address, long bytes) {
    if (call(() -> (int) MADVISE.invokeExact(address, bytes, ADVISE_NOT_NEEDED)) != 0) {
      segment(address, bytes).fill((byte) 0);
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
