package org.accrete.runtime.port;

/**
 * The engine's sizes and intervals. None of them can change an answer; a simulator shrinks them so
 * that small inputs meet every boundary. Some follow the node's heap, but one node's batches must
 * fit another's vectors, so {@code vectorRows} is fixed by the build.
 *
 * @param vectorRows the most rows in a batch, and in a pipeline at once; at least 2
 * @param stepRows about how many rows a worker handles before it looks for other duties
 * @param creditBytes what a worker may have unmerged at all nodes together, for each credit level
 * @param combineAfterRows a worker remembers what it sends to a store once it has sent this many
 * @param combinerBytes what that memory may grow to, for a store whose values improve
 * @param checkpointChunkBytes the size of a checkpoint chunk
 * @param generationNanos the shortest generation; they lengthen as a stage ages
 * @param firingNanos a heavy firing that has gone on for a few times this long is saved
 * @param heapBytes the capacity of the node's {@code HeapBudget}. The rest of the heap is for the
 *     JVM, for planning, and to spare
 */
public record RuntimeLimits(
    int vectorRows,
    int stepRows,
    int creditBytes,
    int combineAfterRows,
    int combinerBytes,
    int checkpointChunkBytes,
    long generationNanos,
    long firingNanos,
    long heapBytes) {

  /**
   * For a stage that fires its best facts first. A worker that gets far ahead of a slower one fires
   * values that are about to be bettered, so small clusters get the narrow windows of a large one.
   */
  public RuntimeLimits forBestFirst(int members) {
    int narrowed = (int) ((long) creditBytes * Math.clamp(members, 4, 32) / 32);
    return new RuntimeLimits(
        vectorRows,
        stepRows,
        narrowed,
        combineAfterRows,
        combinerBytes,
        checkpointChunkBytes,
        generationNanos,
        firingNanos,
        heapBytes);
  }

  /** The most that is sorted into one run: 512 MiB, and far less for a simulator's vectors. */
  public long sortBufferBytes() {
    return 512L * vectorRows * vectorRows;
  }

  /** The most values that one task of a pass should sort, since a crash has it begin again. */
  public long taskValues() {
    return sortBufferBytes() / 5;
  }

  /** So many rows are sealed in no time. */
  public int fewRows() {
    return stepRows / 8;
  }

  public static RuntimeLimits standard() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long heapPerThread = heapBytes / Runtime.getRuntime().availableProcessors();
    int cacheBytes = (int) Math.min(32 << 20, heapPerThread / 16);
    // Each partition of each stage may have a window of chunks on the heap, twice over.
    int chunkBytes = Math.clamp(heapPerThread / 2048, 32 << 10, 256 << 10);
    return new RuntimeLimits(
        1024,
        16_384,
        4 << 20,
        4096,
        cacheBytes,
        chunkBytes,
        100_000_000,
        1_000_000_000,
        heapBytes * 7 / 10);
  }
}
