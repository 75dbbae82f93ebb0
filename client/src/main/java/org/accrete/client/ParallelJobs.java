package org.accrete.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.accrete.client.api.ErrorResponse;

/** Runs numbered jobs on a few threads, each of which holds one block of rows at a time. */
public final class ParallelJobs {
  private static final long HEAP_BYTES_PER_THREAD = 192L << 20;
  private static final int MOST_THREADS = 32;

  private static final int MOST_REMOTE_TASKS = 2048;

  private ParallelJobs() {}

  /** How many tasks to keep under way on so many remote workers: one computes while one waits. */
  static int remoteTasks(int workers) {
    return Math.clamp(2L * workers, 1, MOST_REMOTE_TASKS);
  }

  /** Enough threads to keep the cores busy while some wait for the network, if the heap allows. */
  public static int threads() {
    Runtime runtime = Runtime.getRuntime();
    long affordable = runtime.maxMemory() / HEAP_BYTES_PER_THREAD;
    return Math.clamp(Math.min(2L * runtime.availableProcessors(), affordable), 1, MOST_THREADS);
  }

  /** Runs the jobs in order of their numbers. */
  public static void forEach(int jobs, int threads, IntConsumer job) {
    forEach(IntStream.range(0, jobs).toArray(), threads, job);
  }

  /**
   * Returns when every job has run. After a failure only jobs with lower numbers start, and the
   * failure of the lowest is thrown, so that a file's first bad row is the one reported. If it is
   * the cluster that failed, and not the input, none starts.
   */
  public static void forEach(int[] order, int threads, IntConsumer job) {
    int jobs = order.length;
    AtomicInteger next = new AtomicInteger();
    ConcurrentSkipListMap<Integer, Throwable> failures = new ConcurrentSkipListMap<>();
    AtomicBoolean clusterFailed = new AtomicBoolean();
    Runnable work =
        () -> {
          for (int turn; (turn = next.getAndIncrement()) < jobs; ) {
            int number = order[turn];
            try {
              if (!clusterFailed.get() && failures.floorKey(number) == null) {
                job.accept(number);
              }
            } catch (RuntimeException | Error failure) {
              failures.put(number, failure);
              if (failure instanceof ClusterError error
                  && error.kind() != ErrorResponse.Kind.INVALID) {
                clusterFailed.set(true);
              }
            }
          }
        };
    List<Thread> helpers = new ArrayList<>();
    while (helpers.size() + 1 < Math.min(jobs, threads)) {
      helpers.add(Thread.ofPlatform().daemon().start(work));
    }
    work.run();
    try {
      for (Thread helper : helpers) {
        helper.join();
      }
    } catch (InterruptedException e) {
      throw ClusterError.interrupted();
    }
    if (!failures.isEmpty()) {
      Throwable first = failures.firstEntry().getValue();
      if (first instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) first;
    }
  }
}
