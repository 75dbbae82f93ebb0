package org.accrete.benchmarks.contention;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.benchmarks.ProcessSignals;

/** Stops and resumes processes by a schedule. It leaves none stopped, even after Ctrl-C. */
final class NoisePlayer implements AutoCloseable {
  private record Edge(double at, int node, int change) {}

  private final List<ProcessHandle> nodes;
  private final Thread player;
  private final Thread atExit = new Thread(this::silence);
  private volatile double stoppedSeconds;

  NoisePlayer(List<ProcessHandle> nodes, List<NoiseSchedule.Stop> stops) {
    this.nodes = nodes;
    List<Edge> edges =
        stops.stream()
            .flatMap(stop ->
                Stream.of(
                    new Edge(stop.from(), stop.node(), 1), new Edge(stop.to(), stop.node(), -1)))
            .sorted(Comparator.comparingDouble(Edge::at))
            .toList();
    player = Thread.ofPlatform().daemon().name("noise").unstarted(() -> play(edges));
    Runtime.getRuntime().addShutdownHook(atExit);
    player.start();
  }

  /** Of all nodes together, by the clock. It is known once the player is closed. */
  double stoppedSeconds() {
    return stoppedSeconds;
  }

  private void play(List<Edge> edges) {
    int[] depths = new int[nodes.size()];
    long beganNanos = System.nanoTime();
    long stoppedNanos = 0;
    try {
      for (Edge edge : edges) {
        long lastNanos = System.nanoTime();
        try {
          Thread.sleep(Duration.ofNanos(beganNanos + (long) (1e9 * edge.at()) - lastNanos));
        } finally {
          long stopped = IntStream.of(depths).filter(depth -> depth > 0).count();
          stoppedNanos += stopped * (System.nanoTime() - lastNanos);
        }
        depths[edge.node()] += edge.change();
        signal(nodes.get(edge.node()), depths[edge.node()] > 0);
      }
    } catch (InterruptedException _) {
      // The step is over.
    } finally {
      nodes.forEach(node -> signal(node, false));
      stoppedSeconds = stoppedNanos / 1e9;
    }
  }

  /** A handle knows when its pid has passed to another process. */
  private static void signal(ProcessHandle node, boolean stop) {
    if (node.isAlive() && stop) {
      ProcessSignals.stop(node.pid());
    } else if (node.isAlive()) {
      ProcessSignals.resume(node.pid());
    }
  }

  private void silence() {
    player.interrupt();
    try {
      player.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    silence();
    Runtime.getRuntime().removeShutdownHook(atExit);
  }
}
