package org.accrete.benchmarks;

import java.io.IOException;
import java.util.Optional;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.api.ClusterStatus.Member;

/** How the benchmark loses a node, and gets it back. */
sealed interface NodeControl {
  void lose(Member victim) throws IOException, InterruptedException;

  /** Says whether the node is coming back. */
  boolean restore(Member victim) throws IOException, InterruptedException;

  /** For nodes on this machine. */
  record Signals(LocalCluster processes, NodeLoss how, Terminal terminal) implements NodeControl {
    @Override
    public void lose(Member victim) throws IOException, InterruptedException {
      shell(how == NodeLoss.SILENT ? "kill -STOP $PID" : "kill -KILL $PID", victim);
    }

    @Override
    public boolean restore(Member victim) throws IOException, InterruptedException {
      if (how == NodeLoss.SILENT) {
        shell("kill -CONT $PID", victim);
      }
      processes.start(terminal);
      return true;
    }
  }

  /** The operator's own shell commands. */
  record ShellCommands(String losing, Optional<String> restoring) implements NodeControl {
    @Override
    public void lose(Member victim) throws IOException, InterruptedException {
      shell(losing, victim);
    }

    @Override
    public boolean restore(Member victim) throws IOException, InterruptedException {
      if (restoring.isPresent()) {
        shell(restoring.get(), victim);
      }
      return restoring.isPresent();
    }
  }

  /** Somebody else destroys a machine on seeing a line. Later runs go on without it. */
  record Announcement(Terminal terminal) implements NodeControl {
    @Override
    public void lose(Member victim) {
      terminal.warn("LOSE NOW " + victim.id());
    }

    @Override
    public boolean restore(Member victim) {
      return false;
    }
  }

  private static void shell(String command, Member node) throws IOException, InterruptedException {
    ProcessBuilder shell =
        new ProcessBuilder("sh", "-c", command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    shell.environment().put("NODE", node.id());
    shell.environment().put("HOST", node.id().substring(0, node.id().lastIndexOf(':')));
    shell.environment().put("PID", Long.toString(node.pid()));
    if (shell.start().waitFor() != 0) {
      throw new IOException("`" + command + "` failed for " + node.id());
    }
  }
}
