package org.accrete.storage;

import static org.accrete.storage.message.StorageIo.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.storage.files.PartFiles;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No copy of any part is whole, and the mending meets pauses, full disks, power cuts, drops and new
 * placements. Once they stop, each part is on its replicas, and nothing else is on any disk.
 */
@SuppressWarnings("NullAway.Init") // Each test makes its own clusters.
class MendingUnderFaultsTest {
  private static final int NODES = 4;
  private static final int PARTS = 6;
  private static final int FAULTS = 40;

  /** About how many changes it takes to mend a file. */
  private static final int STEPS = 15;

  @TempDir Path folder;
  private StorageCluster cluster;
  private Random random;
  private final List<Part> kept = new ArrayList<>();
  private List<List<Integer>> holders = List.of(List.of(0, 1));

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("accrete.seeds", 15));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPartIsWholeAgain(long seed) throws IOException {
    cluster = new StorageCluster(folder, seed, "a", "b", "c", "d");
    random = new Random(seed * 1_000_003);
    for (int partition = 0; partition < PARTS; partition++) {
      kept.add(cluster.commit(cluster.inventTable(random.nextInt(1_000, 30_000), partition)));
    }
    // Parity is synced in the background.
    cluster.runFor(20);
    for (Part part : kept) {
      damage(part, random.nextBoolean());
    }
    cluster.loss = random.nextDouble(0.1);
    for (int fault = 0; fault < FAULTS; fault++) {
      injectFault(cluster.node(random.nextInt(NODES)));
      run((long) Math.pow(10, random.nextDouble(6, 9.5)));
    }
    for (StorageCluster.Member node : cluster.members) {
      node.disk.full = false;
      node.disk.unreadable = false;
      if (node.disk.changesLeft < STEPS) {
        cutPower(node);
      }
    }
    cluster.runFor(200);
    assertEverythingIsInItsPlace();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPowerCutAfterAnyStepOfMendingLosesNothing(boolean alone) throws IOException {
    boolean interrupted = true;
    for (int steps = 0; interrupted; steps++) {
      cluster = new StorageCluster(folder.resolve("cut" + steps), 1, "a", "b", "c", "d");
      random = new Random(steps);
      kept.clear();
      // Its parity must be too small to stand in for all of it.
      kept.add(cluster.commit(cluster.inventTable(40_000, 0)));
      cluster.runFor(20);
      damage(kept.getFirst(), alone);
      List<StorageCluster.Member> both = cluster.members.subList(0, 2);
      for (StorageCluster.Member node : both) {
        cutPower(node);
        node.disk.changesLeft = steps;
      }
      cluster.runFor(10);
      interrupted = both.stream().anyMatch(node -> node.disk.changesLeft == 0);
      for (StorageCluster.Member node : both) {
        cutPower(node);
      }
      cluster.runFor(10);
      assertEverythingIsInItsPlace();
    }
  }

  /** Leaves one copy and its parity, or else two copies without. */
  private void damage(Part part, boolean alone) throws IOException {
    FlakyDisk first = cluster.node(0).disk;
    FlakyDisk second = cluster.node(1).disk;
    first.flip(part, random.nextInt(300), 0xFF);
    if (alone) {
      second.delete(PartFiles.name(part));
      second.loseParity(part);
    } else {
      second.flip(part, random.nextInt(600, 1_000), 0xFF);
      first.loseParity(part);
      second.loseParity(part);
    }
  }

  private void injectFault(StorageCluster.Member node) throws IOException {
    switch (random.nextInt(8)) {
      case 0 -> node.pause(random.nextLong(20 * SECOND));
      case 1 -> node.disk.full = !node.disk.full;
      case 2 -> node.disk.unreadable = !node.disk.unreadable && random.nextBoolean();
      case 3, 4 -> node.disk.changesLeft = random.nextInt(STEPS);
      case 5 -> cutPower(node);
      case 6 -> repartition();
      default -> {
        if (kept.size() > 2 && random.nextBoolean()) {
          cluster.committed.remove(kept.remove(random.nextInt(kept.size())).table());
          cluster.announce();
        }
      }
    }
  }

  /** A disk that has made its last change may be in the middle of any step. */
  private void run(long nanos) throws IOException {
    cluster.runForNanos(nanos);
    for (StorageCluster.Member node : cluster.members) {
      if (node.disk.changesLeft == 0) {
        cutPower(node);
      }
    }
  }

  private void cutPower(StorageCluster.Member node) throws IOException {
    node.disk.losePower(random);
    node.restart();
    cluster.announce();
  }

  private void repartition() {
    holders =
        random
            .ints(random.nextInt(1, 5), 0, NODES)
            .mapToObj(owner -> List.of(owner, (owner + random.nextInt(1, NODES)) % NODES))
            .toList();
    List<Replicas> placement =
        holders.stream().map(pair -> cluster.replicas(pair.get(0), pair.get(1))).toList();
    cluster.place(placement);
  }

  private void assertEverythingIsInItsPlace() throws IOException {
    for (Part part : kept) {
      assertEquals(
          holdersOf(part).stream().sorted().toList(), cluster.holders(part), part::toString);
    }
    for (int node : IntStream.range(0, NODES).toArray()) {
      List<String> names =
          kept.stream()
              .filter(part -> holdersOf(part).contains(node))
              .map(PartFiles::name)
              .sorted()
              .toList();
      FlakyDisk disk = cluster.node(node).disk;
      assertEquals(names, disk.list("parts"));
      assertEquals(names.stream().map(PartFiles::parityOf).toList(), disk.list("parity"));
    }
  }

  private List<Integer> holdersOf(Part part) {
    return holders.get(part.partitionAmong(holders.size()));
  }
}
