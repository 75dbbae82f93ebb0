package org.accrete.cli.local;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.server.MemoryPlan;

/** Starts one node of a local cluster as a process of its own, and finds that process again. */
record NodeLauncher(ClusterFolder folder, LocalClusterConfig.Node node) {
  private static final String MAIN_CLASS = "org.accrete.cli.Accrete";

  /** A temporary node ends when this process does, however that happens. */
  Process launch(LocalClusterConfig config, boolean temporary) throws IOException {
    LocalClusterConfig.Settings settings = config.settings();
    List<String> command = new ArrayList<>(ownSession());
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(mark());
    command.addAll(MemoryPlan.of(settings.memoryBytes()).jvmFlags(settings.threads()));
    String cache = System.getProperty("accrete.cache");
    command.addAll(
        cache == null
            ? List.of()
            : List.of(
                "-XX:AOTCache=" + cache,
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-AOTReplayTraining"));
    String extra = System.getenv().getOrDefault("ACCRETE_NODE_JAVA_OPTIONS", "").strip();
    command.addAll(extra.isEmpty() ? List.of() : List.of(extra.split("\\s+")));
    command.addAll(List.of("-cp", classPath(), MAIN_CLASS, "node"));
    command.addAll(arguments(config));
    if (temporary) {
      command.add("--exit-with=" + ProcessHandle.current().pid());
    }
    Files.createDirectories(folder.log(node).getParent());
    Process process =
        new ProcessBuilder(command)
            .directory(folder.path().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.log(node).toFile()))
            .start();
    Files.writeString(folder.pidFile(node), process.pid() + "\n");
    return process;
  }

  /** The node's process, if it runs. Process ids are used again, so the command line must match. */
  Optional<ProcessHandle> find() {
    try {
      if (folder.hasCopiedPids()) {
        return Optional.empty();
      }
      return ProcessHandle.of(Long.parseLong(Files.readString(folder.pidFile(node)).strip()))
          .filter(process -> process.info().commandLine().orElse("").contains(mark() + " "));
    } catch (IOException | NumberFormatException neverStarted) {
      return Optional.empty();
    }
  }

  private List<String> arguments(LocalClusterConfig config) {
    LocalClusterConfig.Settings settings = config.settings();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--data=" + folder.data(node),
                "--listen=" + node.address(),
                "--coordinators=" + String.join(",", config.coordinators()),
                "--host-id=" + node.host(),
                "--threads=" + settings.threads(),
                "--memory=" + settings.memoryBytes(),
                "--expect-nodes=" + config.nodes().size(),
                "--partitions=" + settings.partitions(),
                "--credentials=" + folder.credentials()));
    config.rack(node).ifPresent(rack -> arguments.add("--rack=" + rack));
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

  private String mark() {
    return "-Daccrete.node=" + node.address();
  }

  private static String classPath() {
    return String.join(
        File.pathSeparator,
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .toList());
  }

  /** Keeps Ctrl-C and a closed terminal from reaching the node, where the system allows it. */
  private static List<String> ownSession() {
    return Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(tool -> Files.isExecutable(Path.of(tool)))
        .limit(1)
        .toList();
  }
}
