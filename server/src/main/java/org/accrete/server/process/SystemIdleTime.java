package org.accrete.server.process;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** For how long the processors that this process may use have stood idle, as Linux counts it. */
final class SystemIdleTime {
  /** The unit of {@code /proc/stat}. */
  private static final long TICK_NANOS = 10_000_000;

  private static final String ALLOWED = "Cpus_allowed_list:";

  /** Totals since the first reading. The processors may change meanwhile. */
  record Totals(int processors, long idleNanos, long ioWaitNanos) {}

  private record Ticks(long idle, long ioWait) {}

  private final Path proc;
  private final Map<Integer, Ticks> last = new HashMap<>();
  private long idleNanos;
  private long ioWaitNanos;

  SystemIdleTime(Path proc) {
    this.proc = proc;
  }

  /** Empty if the system has no such counters. */
  Optional<Totals> read() {
    try (BufferedReader stat = open("stat")) {
      BitSet allowed = allowedProcessors();
      last.keySet().removeIf(number -> !allowed.get(number));
      int processors = 0;
      for (String line; (line = stat.readLine()) != null && line.startsWith("cpu"); ) {
        String digits = line.substring("cpu".length(), line.indexOf(' '));
        int number = digits.isEmpty() ? -1 : Integer.parseInt(digits);
        if (number >= 0 && allowed.get(number)) {
          String[] fields = line.split(" ", 7);
          Ticks now = new Ticks(Long.parseLong(fields[4]), Long.parseLong(fields[5]));
          Ticks before = last.put(number, now);
          processors++;
          idleNanos += before == null ? 0 : TICK_NANOS * (now.idle - before.idle);
          ioWaitNanos += before == null ? 0 : TICK_NANOS * (now.ioWait - before.ioWait);
        }
      }
      // Some sandboxes show the file with nothing but zeros.
      return processors == 0 || last.values().stream().allMatch(ticks -> ticks.idle == 0)
          ? Optional.empty()
          : Optional.of(new Totals(processors, idleNanos, ioWaitNanos));
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  private BitSet allowedProcessors() throws IOException {
    BitSet allowed = new BitSet();
    try (BufferedReader status = open("self/status")) {
      for (String line; allowed.isEmpty() && (line = status.readLine()) != null; ) {
        if (line.startsWith(ALLOWED)) {
          for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
            String[] ends = range.split("-", 2);
            allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
          }
        }
      }
    }
    return allowed;
  }

  private BufferedReader open(String name) throws IOException {
    return Files.newBufferedReader(proc.resolve(name), StandardCharsets.ISO_8859_1);
  }
}
