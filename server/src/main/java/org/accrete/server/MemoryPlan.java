package org.accrete.server;

import java.util.List;
import java.util.stream.Stream;

/**
 * How {@code --memory} is shared out, so that it bounds the whole process. Mapped files are not
 * counted: the system takes their pages back when it needs them.
 *
 * @param heapBytes frames in flight, blocks being loaded, symbols and the catalogue
 * @param directBytes socket buffers
 * @param budgetBytes the engine's {@code Memory}
 * @param codeBytes compiled code, which grows for as long as a node meets new programs and faults
 */
public record MemoryPlan(long heapBytes, long directBytes, long budgetBytes, long codeBytes) {
  private static final long MEBIBYTE = 1 << 20;

  /** Class metadata, the compiler's working memory, thread stacks and the C library's own. */
  private static final long RUNTIME_BYTES = 152 * MEBIBYTE;

  /** The collector's bitmaps and card tables take one part in this many of the heap's size. */
  private static final int COLLECTOR_DIVISOR = 32;

  /** A small node gives up socket buffers before its engine gets less than this. */
  private static final long SMALL_BUDGET_BYTES = 92 * MEBIBYTE;

  private static final long LEAST_BUDGET_BYTES = 32 * MEBIBYTE;

  /** A coordinator's log takes 16 MiB of these, and twice that while it begins a new file. */
  private static final long LEAST_DIRECT_BYTES = 60 * MEBIBYTE;

  /** No node can do with less than 448 MiB, so a lower total is shared out as that would be. */
  public static MemoryPlan of(long totalBytes) {
    long heap = Math.clamp(totalBytes / 4, 128 * MEBIBYTE, 8192 * MEBIBYTE);
    long leastCode = Math.clamp((totalBytes - 320 * MEBIBYTE) / 4, 48 * MEBIBYTE, 64 * MEBIBYTE);
    long code = Math.clamp(totalBytes / 32, leastCode, 128 * MEBIBYTE);
    // The JVM describes compiled code in half as many bytes again.
    long runtime = RUNTIME_BYTES + heap / COLLECTOR_DIVISOR + code + code / 2;
    long rest = totalBytes - heap - runtime;
    long usualDirect = Math.clamp(totalBytes / 16, 96 * MEBIBYTE, 1024 * MEBIBYTE);
    long direct = Math.clamp(rest - SMALL_BUDGET_BYTES, LEAST_DIRECT_BYTES, usualDirect);
    return new MemoryPlan(heap, direct, Math.max(rest - direct, LEAST_BUDGET_BYTES), code);
  }

  /** What the JVM of a node with this many worker threads should be started with. */
  public List<String> jvmFlags(int threads) {
    List<String> usual =
        List.of(
            "-Xmx" + heapBytes / MEBIBYTE + "m",
            "-XX:MaxDirectMemorySize=" + directBytes / MEBIBYTE + "m",
            "-XX:ReservedCodeCacheSize=" + codeBytes / MEBIBYTE + "m",
            "-XX:+UseG1GC",
            // The compiler frees much native memory, which the C library would otherwise keep.
            "-XX:TrimNativeHeapInterval=2000",
            // Relocating the cache of classes would give each node a private copy of it.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            // The node counts processors again to choose its threads, and must come to the same
            // number.
            "-XX:ActiveProcessorCount=" + threads,
            // Looking up a name holds a carrier thread, and must not hold up every other dial.
            "-Djdk.virtualThreadScheduler.parallelism=" + Math.max(2, threads),
            // Each loop over a vector is compiled once, and not again inside each of its callers.
            "-XX:FreqInlineSize=70",
            "-XX:InlineSmallCode=700",
            // A loop that is compiled as soon as a query turns to it has no counts yet. Its reads
            // of memory would pass for rare, and stay calls for good.
            "-XX:MinInlineFrequencyRatio=0",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow");
    // On the only core the optimising compiler takes its time from the worker, so code must be ten
    // times as hot to be worth it.
    List<String> singleThreaded =
        List.of("-XX:Tier4InvocationThreshold=50000", "-XX:Tier4CompileThreshold=150000");
    return threads > 1 ? usual : Stream.concat(usual.stream(), singleThreaded.stream()).toList();
  }
}
