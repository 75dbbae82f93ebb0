package org.accrete.cli.local;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.server.MemoryPlan;

/** Command lines that run this very build in another process. */
public final class JvmCommand {
  private static final String MAIN_CLASS = "org.accrete.cli.Accrete";

  private JvmCommand() {}

  /** The equivalent of {@code accrete}, in a JVM with these flags. */
  public static List<String> of(List<String> flags) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags);
    command.addAll(List.of("-cp", classPath(), MAIN_CLASS));
    return command;
  }

  /** {@code accrete node} with the options that all nodes share. The caller adds the node's own. */
  public static List<String> ofNode(LocalClusterConfig.Settings settings, List<String> firstFlags) {
    List<String> flags = new ArrayList<>(firstFlags);
    flags.addAll(MemoryPlan.of(settings.memoryBytes()).jvmFlags(settings.threads()));
    String cache = System.getProperty("accrete.cache");
    if (cache != null) {
      flags.addAll(
          List.of(
              "-XX:AOTCache=" + cache, "-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTReplayTraining"));
    }
    String extra = System.getenv().getOrDefault("ACCRETE_NODE_JAVA_OPTIONS", "").strip();
    flags.addAll(extra.isEmpty() ? List.of() : List.of(extra.split("\\s+")));
    return Stream.of(of(flags), List.of("node"), options(settings)).flatMap(List::stream).toList();
  }

  private static List<String> options(LocalClusterConfig.Settings settings) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--threads=" + settings.threads(),
                "--memory=" + settings.memoryBytes(),
                "--partitions=" + settings.partitions()));
    if (settings.copies() > 0) {
      arguments.add("--copies=" + settings.copies());
    }
    if (settings.diskBytes() > 0) {
      arguments.add("--disk=" + settings.diskBytes());
    }
    if (settings.failureTimeoutMillis() > 0) {
      arguments.add("--failure-timeout=" + settings.failureTimeoutMillis() + "ms");
    }
    settings.allowedFolders().forEach(allowed -> arguments.add("--allow=" + allowed));
    if (settings.backupFolder() != null) {
      arguments.add("--backups=" + settings.backupFolder());
    }
    if (settings.tls()) {
      arguments.add("--tls");
    }
    return arguments;
  }

  private static String classPath() {
    return String.join(
        File.pathSeparator,
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .toList());
  }
}
