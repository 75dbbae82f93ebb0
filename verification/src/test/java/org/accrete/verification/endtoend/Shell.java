package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import org.accrete.cli.local.PortRegistry;

/** Runs {@code bin/accrete} as a user would, in a folder that is also that user's home. */
final class Shell {
  private static final Path LAUNCHER = Path.of("../bin/accrete").toAbsolutePath();
  private static final long MINUTES_UNTIL_HUNG = 5;

  /** JUnit would warn of each home's link to the registry of ports, when it deletes the home. */
  private static final Logger TEMP_DIR_LOG = Logger.getLogger("org.junit.jupiter.api.io");

  static {
    TEMP_DIR_LOG.setLevel(Level.SEVERE);
  }

  private final Path folder;
  private final Map<String, String> environment;

  /** How a command ended. */
  record Result(int exitCode, String out, String err) {
    /** Checks the exit code, that the messages say these things, and that they hold no trace. */
    Result expect(int code, String... mentions) {
      assertEquals(code, exitCode, this::toString);
      assertFalse(err.contains("\tat ") || err.contains("Exception"), err);
      for (String mention : mentions) {
        assertTrue(err.contains(mention), () -> "no '" + mention + "' in: " + err);
      }
      return this;
    }

    /** Standard output, which must be one object and nothing else. */
    JsonNode json() throws IOException {
      JsonNode json =
          new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(out);
      assertTrue(json.isObject(), out);
      return json;
    }
  }

  Shell(Path folder) {
    this(folder, Map.of("HOME", folder.toString(), "ACCRETE_CLUSTER", "cluster"));
    // All homes share one registry, so that no test is given the port of another's stopped node.
    Path registry = folder.resolve(".accrete/ports");
    try {
      if (Files.notExists(registry)) {
        Files.createDirectories(registry.getParent());
        Files.createSymbolicLink(registry, Files.createDirectories(PortRegistry.links()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Shell(Path folder, Map<String, String> environment) {
    this.folder = folder;
    this.environment = environment;
  }

  Shell with(String variable, String value) {
    Map<String, String> more = new HashMap<>(environment);
    more.put(variable, value);
    return new Shell(folder, more);
  }

  /** Runs a command, whose words are separated by spaces unless they are in double quotes. */
  Result run(String command) throws IOException, InterruptedException {
    return run(command, "");
  }

  /** As {@link #run(String)}, with this as its standard input. */
  Result run(String command, String input) throws IOException, InterruptedException {
    return run(builder(command), input);
  }

  /** Runs lines of bash, with {@code accrete} on the path, and stops at the first that fails. */
  Result script(String lines) throws IOException, InterruptedException {
    ProcessBuilder bash = builder(List.of("bash", "-e", "-c", lines));
    bash.environment().put("PATH", LAUNCHER.getParent() + ":" + System.getenv("PATH"));
    return run(bash, "");
  }

  private Result run(ProcessBuilder command, String input)
      throws IOException, InterruptedException {
    Path in = Files.writeString(Files.createTempFile(folder, "in", null), input);
    Path out = Files.createTempFile(folder, "out", null);
    Path err = Files.createTempFile(folder, "err", null);
    Process process =
        command
            .redirectInput(in.toFile())
            .redirectOutput(out.toFile())
            .redirectError(err.toFile())
            .start();
    try {
      assertTrue(
          process.waitFor(MINUTES_UNTIL_HUNG, TimeUnit.MINUTES), command.command() + " hangs");
      return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroyForcibly();
    }
  }

  /** Runs a command that must succeed, and returns what it prints with {@code --json}. */
  JsonNode json(String command) throws IOException, InterruptedException {
    return run(command + " --json").expect(0).json();
  }

  /** Starts a command, which the caller must end. */
  Process start(String command) throws IOException {
    Path log = Files.createTempFile(folder, "log", null);
    return builder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
  }

  /** Repeats a command until what it prints meets the condition. */
  JsonNode until(String command, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(MINUTES_UNTIL_HUNG);
    while (true) {
      Result result = run(command + " --json");
      if (result.exitCode() == 0 && condition.test(result.json())) {
        return result.json();
      }
      assertTrue(System.nanoTime() < deadline, result::toString);
    }
  }

  /** A port for a node that the test starts itself. No other test is given it. */
  int reservePort() {
    return PortRegistry.reserve(1, folder).getFirst();
  }

  Path path(String name) {
    return folder.resolve(name);
  }

  void write(String name, String text) throws IOException {
    Files.createDirectories(path(name).getParent());
    Files.writeString(path(name), text);
  }

  List<String> sortedLines(String name) throws IOException {
    return Files.readAllLines(path(name)).stream().sorted().toList();
  }

  private ProcessBuilder builder(String command) {
    List<String> words = new ArrayList<>(List.of(LAUNCHER.toString()));
    Pattern.compile("\"([^\"]*)\"|[^ ]+")
        .matcher(command)
        .results()
        .forEach(word -> words.add(word.group(word.group(1) == null ? 0 : 1)));
    return builder(words);
  }

  private ProcessBuilder builder(List<String> words) {
    ProcessBuilder builder = new ProcessBuilder(words).directory(folder.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("ACCRETE_"));
    builder.environment().putAll(environment);
    return builder;
  }
}
