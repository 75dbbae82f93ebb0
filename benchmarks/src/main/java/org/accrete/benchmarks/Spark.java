package org.accrete.benchmarks;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.workloads.direct.DirectSolver;
import org.jspecify.annotations.Nullable;

/** Spark in local mode: the module {@code benchmarks/spark}, in a JDK 17 process of its own. */
record Spark(BenchmarkOptions options) implements PeerEngine {
  private static final List<String> OPENED_PACKAGES =
      List.of("java.io", "java.lang", "java.lang.invoke", "java.nio", "java.util", "sun.nio.ch");

  @Override
  public String name() {
    return "spark";
  }

  @Override
  public boolean canAnswer(Workload workload) {
    return List.of(DirectSolver.LINEAGE, DirectSolver.COMPONENTS, DirectSolver.SHORTEST_PATHS)
        .contains(workload.solver);
  }

  /** The process prints a line with the seconds that each step took. */
  @Override
  public Times time(WorkloadInstance instance, Path input, Path output, int runs)
      throws IOException, InterruptedException {
    Path log = output.resolve("log");
    List<String> command = launcher();
    command.addAll(
        Stream.of(instance.workload().programName(), input, output, options.cores(), runs)
            .map(Object::toString)
            .toList());
    Process process =
        new ProcessBuilder(command).directory(output.toFile()).redirectError(log.toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    List<Double> seconds = new ArrayList<>();
    long start = System.nanoTime();
    try (BufferedReader lines = process.inputReader()) {
      for (String line; (line = nextLine(lines, process)) != null; start = System.nanoTime()) {
        seconds.add(Double.valueOf(line));
      }
    }
    double wasted = TimedRun.secondsSince(start);
    if (process.waitFor() == 0) {
      return new Times(seconds, Optional.empty(), 0);
    }
    String why = wasted >= options.timeLimitSeconds ? "reached the time limit" : firstError(log);
    return new Times(seconds, Optional.of(why), wasted);
  }

  private @Nullable String nextLine(BufferedReader lines, Process process) throws IOException {
    CompletableFuture<?> alarm =
        CompletableFuture.runAsync(
            () -> process.toHandle().destroyForcibly(),
            CompletableFuture.delayedExecutor(options.timeLimitSeconds, TimeUnit.SECONDS));
    try {
      return lines.readLine();
    } finally {
      alarm.cancel(false);
    }
  }

  private static String firstError(Path log) throws IOException {
    try (Stream<String> lines = Files.lines(log)) {
      return lines
          .filter(line -> line.matches(".*(Exception|Error).*"))
          .findFirst()
          .orElse("failed");
    }
  }

  private static List<String> launcher() throws IOException {
    Path built = Path.of(System.getProperty("accrete.spark", "benchmarks/spark/target"));
    List<String> command = new ArrayList<>();
    command.addAll(
        List.of(java17().toString(), "-XX:MaxRAMPercentage=40", "-XX:+UseParallelGC", "-Xss16m"));
    OPENED_PACKAGES.forEach(name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
    String jars = Files.readString(built.resolve("runtime-jars"));
    command.addAll(
        List.of(
            "-cp", built.resolve("classes") + File.pathSeparator + jars, "org.accrete.spark.Main"));
    return command;
  }

  private static Path java17() throws IOException {
    String given = System.getenv("SPARK_JAVA_HOME");
    Path usual = Path.of("/usr/lib/jvm");
    try (Stream<Path> homes =
        given != null
            ? Stream.of(Path.of(given))
            : Files.isDirectory(usual)
                ? Files.list(usual).filter(home -> home.toString().contains("17")).sorted()
                : Stream.empty()) {
      return homes
          .map(home -> home.resolve("bin/java"))
          .filter(Files::isExecutable)
          .findFirst()
          .orElseThrow(
              () -> CommandFailure.badInput("Spark needs JDK 17. Set SPARK_JAVA_HOME to one."));
    }
  }
}
