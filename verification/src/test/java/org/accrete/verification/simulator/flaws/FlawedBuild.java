package org.accrete.verification.simulator.flaws;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.accrete.verification.simulator.Scenario;
import org.accrete.verification.simulator.SimulateCommand;

/** A second copy of the system, compiled with a flaw and loaded beside the sound one. */
final class FlawedBuild implements AutoCloseable {
  private static final int MOST_SECONDS_APART = 120;

  private final URLClassLoader loader;
  private final Path scratch;

  FlawedBuild(Flaw flaw, Path scratch) throws IOException {
    this.scratch = scratch;
    String classPath = System.getProperty("java.class.path");
    Map<Path, String> sources = new LinkedHashMap<>();
    for (SourceEdit edit : flaw.edits()) {
      String source = sources.getOrDefault(edit.file(), Files.readString(edit.file()));
      sources.put(edit.file(), edit.applyTo(source));
    }
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", scratch.toString()));
    for (Map.Entry<Path, String> source : sources.entrySet()) {
      Path copy = scratch.resolve(source.getKey().getFileName());
      arguments.add(Files.writeString(copy, source.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new));
    assertEquals(0, status, () -> flaw + " no longer compiles:\n" + errors.toString(UTF_8));
    List<URL> path = new ArrayList<>(List.of(scratch.toUri().toURL()));
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      path.add(Path.of(entry).toUri().toURL());
    }
    for (Path tests : SourceFiles.testClasses()) {
      path.add(tests.toUri().toURL());
    }
    // A module's tests are in its own packages, which one loader must load together.
    Set<String> modules =
        flaw.catcher() instanceof Catcher.Simulated
            ? sources.keySet().stream().map(SourceFiles::moduleOf).collect(Collectors.toSet())
            : Set.of("core");
    loader = new FlawedLoader(path, modules);
  }

  /**
   * What the flawed copy's {@link org.accrete.verification.simulator.ScenarioResult#verdict} says.
   */
  String verdict(Scenario scenario) {
    try {
      return (String)
          loader
              .loadClass(SimulateCommand.class.getName())
              .getMethod("verdict", String.class)
              .invoke(null, scenario.arguments());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** How the scenario fails in another process, if it does. Without the flaw it must pass. */
  Optional<String> failureApart(Scenario scenario) throws IOException, InterruptedException {
    assertEquals(Optional.empty(), scenario.run().failure(), "it fails without the flaw too");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "-Xmx1g",
                "-XX:ErrorFile=" + scratch.resolve("crash.log"),
                "-cp",
                scratch + File.pathSeparator + System.getProperty("java.class.path"),
                SimulateCommand.class.getName()));
    command.addAll(List.of(scenario.arguments().split(" ", -1)));
    Path output = scratch.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      while (!process.waitFor(MOST_SECONDS_APART, TimeUnit.SECONDS)) {
        // At a low priority, it may only have been waiting for a processor.
        if (process.info().totalCpuDuration().stream()
            .anyMatch(used -> used.toSeconds() >= MOST_SECONDS_APART / 2)) {
          return Optional.of("it never ends");
        }
      }
    } finally {
      process.destroyForcibly();
    }
    return Files.readAllLines(output).stream()
        .filter(line -> line.startsWith(scenario.replayCommand()) || line.contains("fatal error"))
        .filter(line -> !line.contains("# passed"))
        .findFirst();
  }

  /** The assertion that fails when the test runs against the flawed copy, if any. */
  Optional<String> failure(Catcher.UnitTest test) throws IOException, ReflectiveOperationException {
    return failure(test.type(), test.method());
  }

  Optional<String> failure(Catcher.Transcript transcript)
      throws IOException, ReflectiveOperationException {
    return failure("TranscriptsTest", "replay", transcript.name());
  }

  private Optional<String> failure(String testClass, String testMethod, Object... arguments)
      throws IOException, ReflectiveOperationException {
    Class<?> type =
        loader.loadClass(SourceFiles.qualifiedName(SourceFiles.find("test", testClass)));
    Constructor<?> constructor = type.getDeclaredConstructor();
    Method method =
        type.getDeclaredMethod(
            testMethod, Stream.of(arguments).map(Object::getClass).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    method.setAccessible(true);
    Object instance = constructor.newInstance();
    try {
      method.invoke(instance, arguments);
      return Optional.empty();
    } catch (InvocationTargetException e) {
      return Optional.ofNullable(e.getCause())
          .filter(AssertionError.class::isInstance)
          .map(Throwable::toString);
    }
  }

  @Override
  public void close() throws IOException {
    loader.close();
  }
}
