package org.accrete.storage.local;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What Linux tells of memory and its pages. Other systems are taken to have room. */
final class KernelMemoryStats {
  private static final Pattern NUMBER = Pattern.compile("^(\\d+)");
  private static final Pattern MAJOR_FAULTS = Pattern.compile("\\)(?: \\S+){9} (\\d+)");
  private static final Pattern REFAULTS = Pattern.compile("workingset_refault(?:_file)? (\\d+)");
  private static final Pattern AVAILABLE = Pattern.compile("MemAvailable: +(\\d+)");

  private static final Pattern READ = Pattern.compile("\\nread_bytes: (\\d+)");
  private static final Pattern WRITTEN = Pattern.compile("\\nwrite_bytes: (\\d+)");

  private KernelMemoryStats() {}

  /** What this process has had read from devices, by its calls or through a mapping. */
  static long readBytes() {
    return read("/proc/self/io", READ).orElse(0);
  }

  /** How often this process has waited for a mapped page to be read from disk. */
  static long majorFaults() {
    return read("/proc/self/stat", MAJOR_FAULTS).orElse(0);
  }

  /** The pages of files that this process has made dirty, by writing them or through a mapping. */
  static long dirtiedBytes() {
    return read("/proc/self/io", WRITTEN).orElse(0);
  }

  /** How many pages the machine has had to read again, having dropped them for want of room. */
  static long refaults() {
    return read("/proc/vmstat", REFAULTS).orElse(0);
  }

  /** Memory that is free, or holds cached files, and that the control group may use. */
  static long availableBytes() {
    long inMachine = read("/proc/meminfo", AVAILABLE).orElse(Long.MAX_VALUE >> 10) << 10;
    return Math.min(inMachine, ControlGroup.OWN.availableBytes().orElse(inMachine));
  }

  static long mostMappings() {
    return read("/proc/sys/vm/max_map_count", NUMBER).orElse(65_530);
  }

  private static OptionalLong read(String file, Pattern figure) {
    // These files claim to be empty, and some give nothing to a second read.
    try (InputStream in = Files.newInputStream(Path.of(file))) {
      byte[] start = new byte[4096];
      Matcher found = figure.matcher(new String(start, 0, Math.max(0, in.read(start)), US_ASCII));
      return found.find() ? OptionalLong.of(Long.parseLong(found.group(1))) : OptionalLong.empty();
    } catch (IOException absent) {
      return OptionalLong.empty();
    }
  }
}
