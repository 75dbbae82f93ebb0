package org.accrete.benchmarks.series;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.accrete.benchmarks.series.MachineLimits.Measure;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.terminal.CommandFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/benchmark limits}. */
@Command(
    name = "limits",
    description = "Measure memory, and exchanges over plain TCP. Run it on all machines at once.")
public final class LimitsCommand extends RecordingCommand {
  private static final int SMALL_PACKET_BYTES = 1000;
  private static final int SMALL_PACKETS = 10_000;
  private static final int ROUNDS = 100;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** What a machine sends in one of the 900 layers of shortest paths. */
  private static final int LAYER_BYTES = 400_000;

  @Option(
      names = "--machines",
      split = ",",
      paramLabel = "HOST:PORT",
      required = true,
      description = "Every machine, with a free port, in the same order everywhere.")
  private List<String> machines = List.of();

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      required = true,
      description = "Which of them this is.")
  private String address = "";

  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: that address.")
  private @Nullable String listen;

  @Option(
      names = "--bytes",
      paramLabel = "SIZE",
      converter = OptionConverters.Bytes.class,
      description = "To send in each bulk trial. Twice as much memory is used. Default: 512M.")
  private long bytes = 512 << 20;

  private final Map<Measure, Double> figures = new EnumMap<>(Measure.class);
  private final BitSet processors = new BitSet();

  /** The work of one of a trial's threads. */
  private interface Part {
    void run(int thread) throws IOException;
  }

  /** The time of a trial, and that of all processors in it. */
  private record Lap(double seconds, double busySeconds, double stolenSeconds) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    int self = machines.indexOf(address);
    if (self < 0 || machines.size() < 2 || machines.stream().distinct().count() < machines.size()) {
      throw CommandFailure.badInput(
          "--machines must name two or more different addresses, and --address one of them.");
    }
    machines.forEach(MachineMesh::parse);
    SeriesFolder folder = folder().created();
    processors.or(MachineSampler.processorsOf(Path.of("/proc/self")));
    try (MachineMesh mesh = new MachineMesh()) {
      mesh.connect(machines, self, MachineMesh.parse(listen != null ? listen : address));
      measureMemory();
      measureNetwork(mesh, self);
    }
    MachineLimits limits = new MachineLimits(address, figures);
    folder.save(limits);
    new HardwareLimits(List.of(limits))
        .rows()
        .forEach(row -> terminal().print(row.get(1) + "\t" + row.get(0)));
    return 0;
  }

  private void measureMemory() throws IOException, InterruptedException {
    int threads = processors.cardinality();
    int words = Integer.highestOneBit(Math.clamp(2 * bytes / Long.BYTES / threads, 2, 1 << 30));
    long[][] arrays = new long[threads][];
    Lap fresh = time(threads, thread -> arrays[thread] = new long[words]);
    figures.put(Measure.FRESH_BYTE, 1e9 * fresh.seconds() / words / Long.BYTES);
    Lap written = time(threads, thread -> Arrays.fill(arrays[thread], 1));
    figures.put(Measure.WRITTEN_BYTE, 1e9 * written.seconds() / words / Long.BYTES);
    Lap updated = time(threads, thread -> updateAtRandom(arrays[thread]));
    figures.put(Measure.RANDOM_UPDATE, 1e9 * updated.seconds() / words);
    figures.put(Measure.CORES, threads - updated.stolenSeconds() / updated.seconds());
  }

  /** No address depends on a load, so the processor overlaps the cache misses. */
  private static void updateAtRandom(long[] words) {
    int shift = Long.numberOfLeadingZeros(words.length - 1L);
    for (int i = 0; i < words.length; i++) {
      long hash = i * GOLDEN_RATIO;
      words[(int) (((hash ^ (hash >>> 32)) * GOLDEN_RATIO) >>> shift)] += i;
    }
  }

  private void measureNetwork(MachineMesh mesh, int self) throws IOException, InterruptedException {
    int width = (int) Math.ceil(Math.sqrt(machines.size()));
    try (MachineMesh.Group all = mesh.group(_ -> true);
        MachineMesh.Group even = mesh.group(peer -> (peer + self) % 2 == 0);
        MachineMesh.Group odd = mesh.group(peer -> (peer + self) % 2 == 1);
        MachineMesh.Group row = mesh.group(peer -> peer / width == self / width);
        MachineMesh.Group column = mesh.group(peer -> peer % width == self % width)) {
      long each = Math.ceilDiv(bytes, all.size());
      all.exchange(Math.ceilDiv(each, 8));
      Lap one = together(all, 1, _ -> all.exchange(each));
      figures.put(Measure.RATE_OF_ONE_THREAD, bytes / 1e6 / one.seconds());
      figures.put(Measure.BULK_BYTE, 1e9 * one.busySeconds() / bytes);
      Lap two = together(all, 2, thread -> (thread == 0 ? even : odd).exchange(each));
      figures.put(Measure.RATE_OF_TWO_THREADS, bytes / 1e6 / two.seconds());
      int rounds = Math.ceilDiv(SMALL_PACKETS, all.size());
      Lap small = together(all, 1, _ -> repeat(rounds, SMALL_PACKET_BYTES, all));
      figures.put(Measure.SMALL_PACKET, 1e3 * small.busySeconds() / rounds / all.size());
      Lap empty = together(all, 1, _ -> repeat(ROUNDS, 1, row, column));
      figures.put(Measure.EMPTY_ROUND, 1e3 * empty.seconds() / ROUNDS);
      Lap full = together(all, 1, _ -> repeat(ROUNDS, LAYER_BYTES / width, row, column));
      figures.put(Measure.FULL_ROUND, 1e3 * full.seconds() / ROUNDS);
      all.exchange(1);
    }
  }

  private static void repeat(int rounds, long bytes, MachineMesh.Group... groups)
      throws IOException {
    for (int round = 0; round < rounds; round++) {
      for (MachineMesh.Group group : groups) {
        group.exchange(bytes);
      }
    }
  }

  /** Begins once every machine has ended the last trial. */
  private Lap together(MachineMesh.Group all, int threads, Part part)
      throws IOException, InterruptedException {
    all.exchange(1);
    return time(threads, part);
  }

  private Lap time(int threads, Part part) throws IOException, InterruptedException {
    List<Callable<Integer>> parts =
        IntStream.range(0, threads)
            .<Callable<Integer>>mapToObj(thread ->
                () -> {
                  part.run(thread);
                  return thread;
                })
            .toList();
    ProcessorTicks before = ProcessorTicks.of(processors);
    long beganNanos = System.nanoTime();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Integer> each : pool.invokeAll(parts)) {
        each.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
    double seconds = (System.nanoTime() - beganNanos) / 1e9;
    ProcessorTicks after = ProcessorTicks.of(processors);
    return new Lap(
        seconds,
        (after.busy() - before.busy()) / ProcessorTicks.PER_SECOND,
        (after.stolen() - before.stolen()) / ProcessorTicks.PER_SECOND);
  }
}
