package org.accrete.verification.faults.local;

import java.io.IOException;
import java.util.List;
import org.accrete.client.api.ClusterStatus;

/** Signals to the processes of a local cluster's nodes. */
final class ProcessSignals {
  private ProcessSignals() {}

  /** As {@code kill -9}; returns when they are gone. */
  static void kill(List<ClusterStatus.Member> nodes) {
    List<ProcessHandle> processes =
        nodes.stream().flatMap(node -> ProcessHandle.of(node.pid()).stream()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  static void signal(String signal, List<ClusterStatus.Member> nodes)
      throws IOException, InterruptedException {
    for (ClusterStatus.Member node : nodes) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + node.pid()).start().waitFor();
    }
  }
}
