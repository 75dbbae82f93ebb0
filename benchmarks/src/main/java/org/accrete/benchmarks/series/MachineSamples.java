package org.accrete.benchmarks.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** One machine's counters as functions of time, which are linear between the samples. */
final class MachineSamples {
  /** A table may be printed just before a machine writes its next sample. */
  private static final long SLACK_MILLIS = 2000;

  private final String machine;
  private final NavigableMap<Long, long[]> byMillis = new TreeMap<>();

  /** Each sample has a value for every {@link Counter}. */
  MachineSamples(String machine, List<long[]> samples) {
    this.machine = machine;
    samples.forEach(sample -> byMillis.put(sample[Counter.MILLIS.ordinal()], sample));
  }

  static MachineSamples read(String machine, Path file) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = new GZIPInputStream(raw)) {
      in.transferTo(bytes);
    } catch (EOFException _) {
      // The sampler still runs, or was killed.
    }
    String text = bytes.toString(UTF_8);
    return new MachineSamples(
        machine,
        text.substring(0, text.lastIndexOf('\n') + 1)
            .lines()
            .skip(1)
            .map(line -> Stream.of(line.split("\t")).mapToLong(Long::parseLong).toArray())
            .toList());
  }

  String machine() {
    return machine;
  }

  /** False of a machine that was lost before the end of this time. */
  boolean covers(long fromMillis, long toMillis) {
    return !byMillis.isEmpty()
        && byMillis.firstKey() <= fromMillis + SLACK_MILLIS
        && byMillis.lastKey() >= toMillis - SLACK_MILLIS;
  }

  double growth(Counter counter, long fromMillis, long toMillis) {
    return Math.max(0, at(counter, toMillis) - at(counter, fromMillis));
  }

  /** The first sample's time at which the counter has grown by this share of its whole growth. */
  long reached(Counter counter, double share, long fromMillis, long toMillis) {
    double wanted = share * growth(counter, fromMillis, toMillis);
    return byMillis.subMap(fromMillis, toMillis).keySet().stream()
        .filter(millis -> growth(counter, fromMillis, millis) >= wanted)
        .findFirst()
        .orElse(toMillis);
  }

  private double at(Counter counter, long millis) {
    long within = Math.clamp(millis, byMillis.firstKey(), byMillis.lastKey());
    var before = byMillis.floorEntry(within);
    var after = byMillis.ceilingEntry(within);
    double part =
        (double) (within - before.getKey()) / Math.max(1, after.getKey() - before.getKey());
    long low = before.getValue()[counter.ordinal()];
    return low + part * (after.getValue()[counter.ordinal()] - low);
  }
}
