package org.accrete.benchmarks.series;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;

/** The time of some processors since the machine started, from proc_stat(5). */
record ProcessorTicks(long busy, long idle, long awaitingDisk, long stolen) {
  static final double PER_SECOND = 100;

  static ProcessorTicks of(BitSet processors) throws IOException {
    long[] sums = new long[8];
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      if (line.matches("cpu[0-9]+ .*")) {
        String[] fields = line.substring("cpu".length()).split(" ", -1);
        for (int i = 0; i < sums.length && processors.get(Integer.parseInt(fields[0])); i++) {
          sums[i] += Long.parseLong(fields[i + 1]);
        }
      }
    }
    long busy = sums[0] + sums[1] + sums[2] + sums[5] + sums[6];
    return new ProcessorTicks(busy, sums[3], sums[4], sums[7]);
  }
}
