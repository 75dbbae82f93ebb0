package org.accrete.benchmarks.series;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.Json;

/**
 * The files of a series. No two writers use one name, so machines may share the folder, or have one
 * each, which the operator later copies into a common parent.
 */
record SeriesFolder(Path path) {
  private static final String STEP = ".step.json";
  private static final String LOSS = ".loss.json";
  private static final String LIMITS = ".limits.json";
  private static final String SAMPLES = ".samples.tsv.gz";

  /** A node was stopped for good. */
  record Loss(String machine, long atMillis) {}

  SeriesFolder created() throws IOException {
    Files.createDirectories(path);
    return this;
  }

  void save(StepRunner.Result result) throws IOException {
    String name = result.record().beganMillis() + "-" + result.record().step();
    write(name + STEP, result.record());
    for (Map.Entry<String, Object> report : result.reports().entrySet()) {
      write(name + "." + report.getKey() + ".json", report.getValue());
    }
  }

  void save(Loss loss) throws IOException {
    write(stamped(loss.machine()) + LOSS, loss);
  }

  void save(MachineLimits limits) throws IOException {
    write(limits.machine().replace(':', '_') + LIMITS, limits);
  }

  /** Where to write the samples of a node that starts now. */
  Path newSamples(String machine) {
    return path.resolve(stamped(machine) + SAMPLES);
  }

  /** In the order in which they ran. */
  List<StepRecord> steps() throws IOException {
    return read(STEP, StepRecord.class).stream()
        .sorted(Comparator.comparingLong(StepRecord::beganMillis))
        .toList();
  }

  List<Loss> losses() throws IOException {
    return read(LOSS, Loss.class);
  }

  List<MachineLimits> limits() throws IOException {
    return read(LIMITS, MachineLimits.class);
  }

  List<MachineSamples> samples() throws IOException {
    List<MachineSamples> all = new ArrayList<>();
    for (Path file : files(SAMPLES)) {
      String machine = String.valueOf(file.getFileName()).replaceAll("^[0-9]+-|" + SAMPLES, "");
      all.add(MachineSamples.read(machine.replaceFirst("_([0-9]+)$", ":$1"), file));
    }
    return all;
  }

  private static String stamped(String machine) {
    return System.currentTimeMillis() + "-" + machine.replace(':', '_');
  }

  private void write(String name, Object content) throws IOException {
    Files.write(path.resolve(name), Json.encode(content));
  }

  private <T> List<T> read(String ending, Class<T> type) throws IOException {
    List<T> all = new ArrayList<>();
    for (Path file : files(ending)) {
      try {
        all.add(Json.decode(type, Files.readAllBytes(file)));
      } catch (IllegalArgumentException e) {
        throw CommandFailure.badInput(file + " is damaged. Copy it again, or delete it.");
      }
    }
    return all;
  }

  private List<Path> files(String ending) throws IOException {
    try (Stream<Path> files = Files.walk(path.toRealPath())) {
      return files.filter(file -> file.toString().endsWith(ending)).sorted().toList();
    }
  }
}
