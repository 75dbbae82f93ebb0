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
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  /** The flags below are Linux's. */
  private static final boolean MAPS_PAGES = System.getProperty("os.name", "").equals("Linux");

  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS = 0x22;
  private static final int ADVISE_HUGE_PAGES = 14;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle CALLOC = link("calloc", JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MethodHandle MMAP =
      link("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = link("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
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

  /** Zeroed whole pages, or 0 if there are none. They go straight back to the system. */
  static long map(long bytes) {
    if (!MAPS_PAGES) {
      return calloc(bytes);
    }
    long slack = bytes >= HUGE_PAGE_BYTES ? HUGE_PAGE_BYTES : 0;
    long start =
        call(() ->
            (long) MMAP.invokeExact(0L, bytes + slack, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L));
    if (start == MAP_FAILED) {
      return 0;
    } else if (slack == 0) {
      return start;
    }
    long aligned = Math.ceilDiv(start, slack) * slack;
    unmap(start, aligned - start);
    unmap(aligned + bytes, start + slack - aligned);
    call(() -> (int) MADVISE.invokeExact(aligned, bytes, ADVISE_HUGE_PAGES));
    return aligned;
  }

  static void unmap(long address, long bytes) {
    if (!MAPS_PAGES) {
      free(address);
    } else if (bytes > 0) {
      call(() -> (int) MUNMAP.invokeExact(address, bytes));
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
