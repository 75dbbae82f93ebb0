package org.accrete.storage;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.storage.files.PartFiles;

/**
 * Every node publishes its six parts of one table, over {@link Processors}. It ends when, by the
 * disks, each part is with its owner and on three hosts.
 */
final class SealRehearsal {
  private static final int PARTS_PER_NODE = 6;

  /** The machines sent 73 MB a second while they got this share of their processors. */
  private static final double MEAN_PERCENT = 80;

  final StorageCluster cluster;
  final Processors processors;
  final List<Part> parts;

  /** What making a chunk costs its owner. */
  long sealNanos;

  /** Whether each node says when it has made its last part, as in a pass. */
  boolean isPass;

  private final int chunksPerPart;
  private final Map<Part, Set<Integer>> synced = new HashMap<>();
  private final Set<Part> whole = new HashSet<>();
  private final List<Double> wholeAtSeconds = new ArrayList<>();
  private final Map<Integer, Integer> madeByNode = new HashMap<>();
  private int durable;

  SealRehearsal(Path folder, long seed, int nodes, int chunksPerPart) throws IOException {
    this.chunksPerPart = chunksPerPart;
    cluster =
        new StorageCluster(
            folder, seed, IntStream.range(0, nodes).mapToObj(i -> "h" + i).toArray(String[]::new));
    processors = cluster.chargeForFrames();
    List<Replicas> placement = new ArrayList<>();
    for (int round = 0; round < PARTS_PER_NODE; round++) {
      int[] steps = cluster.random.ints(1, nodes).distinct().limit(2).toArray();
      for (int owner = 0; owner < nodes; owner++) {
        placement.add(
            new Replicas(
                cluster.node(owner).id,
                List.of(cluster.node((owner + steps[0]) % nodes).id),
                List.of(cluster.node((owner + steps[1]) % nodes).id),
                Optional.empty(),
                false));
      }
    }
    cluster.place(placement);
    parts = cluster.inventOnePerPartition(chunksPerPart * StorageCluster.CHUNK_BYTES);
    for (int node = 0; node < nodes; node++) {
      int index = node;
      cluster.node(node).disk.afterSync =
          name -> PartFiles.partNamed(name).ifPresent(part -> syncedAt(index, part));
    }
    cluster.runFor(1);
  }

  /** Marks the table beforehand, or only once it is committed. */
  void play(boolean marksFirst) {
    long table = parts.getFirst().table();
    if (marksFirst) {
      cluster.irreplaceable.add(table);
      cluster.announce();
    }
    if (isPass) {
      cluster.members.forEach(member -> member.storage.stillMaking(Set.of(table)));
    }
    parts.forEach(part -> seal(part, sealNanos == 0 ? 0 : chunksPerPart));
    cluster.runUntil(() -> durable == parts.size());
    cluster.irreplaceable.add(table);
    cluster.committed.put(table, parts);
    cluster.open.remove(table);
    cluster.announce();
    cluster.runUntil(() -> whole.size() == parts.size());
  }

  /** When this share of the parts had all their copies. */
  double seconds(double share) {
    return wholeAtSeconds.get((int) (share * (parts.size() - 1)));
  }

  /** What healthy nodes need for two copies of every part. */
  double secondsOfBytes() {
    return 4.0 * PARTS_PER_NODE * chunksPerPart * Processors.CHUNK_NANOS / SECOND;
  }

  /** As a multiple of two copies of every part. */
  double chunksSent() {
    return processors.chunks / (2.0 * parts.size() * chunksPerPart);
  }

  private void seal(Part part, int chunks) {
    for (int chunk = 0; chunk < chunks; chunk++) {
      processors.spend(cluster.node(ownerOf(part)).id, "seal", sealNanos, () -> {});
    }
    processors.spend(
        cluster.node(ownerOf(part)).id,
        "seal",
        0,
        () -> {
          var _ = cluster.publish(ownerOf(part), part).thenRun(() -> durable++);
          if (madeByNode.merge(ownerOf(part), 1, Integer::sum) == PARTS_PER_NODE) {
            cluster.node(ownerOf(part)).storage.stillMaking(Set.of());
          }
        });
  }

  /** With 0, a node runs for half a second and stands still for one and a half. */
  double speedAt(double slow) {
    return slow > 0 || cluster.node(0).nanos() % (2 * SECOND) >= SECOND / 2 ? slow : 1;
  }

  private int ownerOf(Part part) {
    return part.partition() % cluster.members.size();
  }

  private void syncedAt(int node, Part part) {
    Set<Integer> nodes = synced.computeIfAbsent(part, _ -> new HashSet<>());
    nodes.add(node);
    if (nodes.size() >= 3 && nodes.contains(ownerOf(part)) && whole.add(part)) {
      wholeAtSeconds.add((double) cluster.node(0).nanos() / SECOND - 1);
    }
  }

  /**
   * Takes a folder, a seed, the nodes, each node's megabytes, what sealing costs beside sending,
   * whether the table is marked first, and the speeds: one for every 16th node, or a file with a
   * percentage for each second and node. With an eighth argument, it is a pass.
   */
  public static void main(String[] arguments) throws IOException {
    int seed = Integer.parseInt(arguments[1]);
    SealRehearsal rehearsal =
        new SealRehearsal(
            Path.of(arguments[0]),
            seed,
            Integer.parseInt(arguments[2]),
            4 * Integer.parseInt(arguments[3]) / PARTS_PER_NODE);
    rehearsal.sealNanos = (long) (Double.parseDouble(arguments[4]) * Processors.CHUNK_NANOS);
    rehearsal.isPass = arguments.length > 7;
    Map<NodeId, Integer> numbers = new HashMap<>();
    rehearsal.cluster.members.forEach(member -> numbers.put(member.id, numbers.size()));
    if (Files.exists(Path.of(arguments[6]))) {
      List<String[]> rows =
          Files.readAllLines(Path.of(arguments[6])).stream().map(row -> row.split("\t")).toList();
      rehearsal.processors.speed =
          node -> {
            int second = 500 * seed + (int) (rehearsal.cluster.node(0).nanos() / SECOND);
            return Double.parseDouble(rows.get(second)[numbers.getOrDefault(node, 0)])
                / MEAN_PERCENT;
          };
    } else {
      double slow = Double.parseDouble(arguments[6]);
      rehearsal.processors.speed =
          node -> numbers.getOrDefault(node, 0) % 16 == 0 ? rehearsal.speedAt(slow) : 1;
    }
    rehearsal.play(Boolean.parseBoolean(arguments[5]));
    System.out.printf(
        "half %.1f s, 90%% %.1f s, last %.1f s, which is %.2f times the bytes' time; sent %.3f%n",
        rehearsal.seconds(0.5),
        rehearsal.seconds(0.9),
        rehearsal.seconds(1),
        rehearsal.seconds(1) / rehearsal.secondsOfBytes(),
        rehearsal.chunksSent());
  }
}
