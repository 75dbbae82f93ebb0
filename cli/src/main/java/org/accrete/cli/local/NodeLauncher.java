package org.accrete.cli.local;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Starts one node of a local cluster as a process of its own, and finds that process again. */
record NodeLauncher(ClusterFolder folder, LocalClusterConfig.Node node) {

  /** A temporary node ends when this process does, however that happens. */
  Process launch(LocalClusterConfig config, boolean temporary) throws IOException {
    List<String> command = new ArrayList<>(ownSession());
    command.addAll(JvmCommand.ofNode(config.settings(), List.of(mark())));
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
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--data=" + folder.data(node),
                "--listen=" + node.address(),
                "--coordinators=" + String.join(",", config.coordinators()),
                "--host-id=" + node.host(),
                "--expect-nodes=" + config.nodes().size(),
                "--credentials=" + folder.credentials()));
    config.rack(node).ifPresent(rack -> arguments.add("--rack=" + rack));
    return arguments;
  }

  private String mark() {
    return "-Daccrete.node=" + node.address();
  }

  /** Keeps Ctrl-C and a closed terminal from reaching the node, where the system allows it. */
  private static List<String> ownSession() {
    return Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(tool -> Files.isExecutable(Path.of(tool)))
        .limit(1)
        .toList();
  }
}
