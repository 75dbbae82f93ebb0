package org.accrete.benchmarks.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.accrete.cli.terminal.CommandFailure;

/**
 * Writes Linux's counters for a node and its processors once a second, until it is closed or the
 * node ends. Every line is flushed, so the file can be read at any time.
 */
public final class MachineSampler implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Threads by the beginnings of their names. The others are upkeep. */
  private static final Map<Counter, List<String>> THREADS =
      Map.of(
          Counter.COMPUTING, List.of("worker", "pass", "compute", "reader", "http", "speed-test"),
          Counter.SENDING, List.of("network", "urgent", "lookups", "accept"),
          Counter.ON_DISK, List.of("disk", "storage"));

  private record ThreadTime(String name, long ticks) {}

  private final Path process;
  private final Path statistics;
  private final PrintStream out;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread;

  /** By thread id. A thread that has ended keeps its last reading. */
  private final Map<Path, ThreadTime> threads = new HashMap<>();

  MachineSampler(long pid, String device, Path file) throws IOException {
    process = Path.of("/proc", Long.toString(pid));
    statistics = statisticsOf(device);
    out = new PrintStream(new GZIPOutputStream(Files.newOutputStream(file), true), false, UTF_8);
    out.println(
        Stream.of(Counter.values())
            .map(counter -> counter.name().toLowerCase(Locale.ROOT))
            .collect(joining("\t")));
    thread = Thread.ofPlatform().daemon().name("sampler").start(this::run);
  }

  static void requireInterface(String device) {
    if (!Files.isDirectory(statisticsOf(device))) {
      throw CommandFailure.badInput(
          "there is no " + statisticsOf(device) + ". Sampling needs Linux, and a real interface.");
    }
  }

  private static Path statisticsOf(String device) {
    return Path.of("/sys/class/net", device, "statistics");
  }

  /** The processors that the process with this folder in {@code /proc} may run on. */
  public static BitSet processorsOf(Path process) throws IOException {
    BitSet allowed = new BitSet();
    for (String range : field(process.resolve("status"), "Cpus_allowed_list").split(",", -1)) {
      String[] ends = range.split("-", -1);
      allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
    }
    return allowed;
  }

  private void run() {
    try (out) {
      boolean last = false;
      for (write(); !last; write()) {
        last = closed.await(INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (IOException | InterruptedException e) {
      if (Files.exists(process.resolve("cwd"))) {
        System.err.println("warning: the samples of " + process + " end here: " + e);
      }
    }
  }

  private void write() throws IOException {
    out.println(sample().values().stream().map(String::valueOf).collect(joining("\t")));
    out.flush();
  }

  private Map<Counter, Long> sample() throws IOException {
    Map<Counter, Long> now = new EnumMap<>(Counter.class);
    now.put(Counter.MILLIS, System.currentTimeMillis());
    long node = timeIn(process.resolve("stat")).ticks();
    readThreads();
    long named = 0;
    for (Map.Entry<Counter, List<String>> group : THREADS.entrySet()) {
      long ticks =
          threads.values().stream()
              .filter(each -> group.getValue().stream().anyMatch(each.name()::startsWith))
              .mapToLong(ThreadTime::ticks)
              .sum();
      now.put(group.getKey(), ticks);
      named += ticks;
    }
    ProcessorTicks machine = ProcessorTicks.of(processorsOf(process));
    now.merge(Counter.SENDING, machine.busy() - node, Long::sum);
    now.merge(Counter.ON_DISK, machine.awaitingDisk(), Long::sum);
    now.put(Counter.UPKEEP, node - named);
    now.put(Counter.STOLEN, machine.stolen());
    now.put(Counter.WAITING, machine.idle());
    now.put(Counter.SENT_KB, number(statistics.resolve("tx_bytes")) / 1000);
    now.put(Counter.SENT_PACKETS, number(statistics.resolve("tx_packets")));
    now.put(Counter.WRITTEN_KB, Long.parseLong(field(process.resolve("io"), "write_bytes")) / 1000);
    now.put(Counter.READ_KB, Long.parseLong(field(process.resolve("io"), "read_bytes")) / 1000);
    return now;
  }

  private void readThreads() throws IOException {
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(process.resolve("task"))) {
      for (Path task : tasks) {
        try {
          threads.put(task, timeIn(task.resolve("stat")));
        } catch (IOException _) {
          // The thread has just ended.
        }
      }
    }
  }

  /** See proc_pid_stat(5). The name is in brackets, and may hold spaces and brackets itself. */
  private static ThreadTime timeIn(Path stat) throws IOException {
    String line = new String(Files.readAllBytes(stat), UTF_8);
    int nameEnd = line.lastIndexOf(')');
    if (nameEnd < 0) {
      throw new IOException(stat + " is empty");
    }
    String[] fields = line.substring(nameEnd + 2).split(" ", -1);
    return new ThreadTime(
        line.substring(line.indexOf('(') + 1, nameEnd),
        Long.parseLong(fields[11]) + Long.parseLong(fields[12]));
  }

  private static long number(Path file) throws IOException {
    return Long.parseLong(Files.readString(file).strip());
  }

  private static String field(Path file, String name) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(name + ":"))
        .map(line -> line.substring(name.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new IOException(file + " has no " + name));
  }

  /** Takes a last sample. */
  @Override
  public void close() {
    closed.countDown();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
