package org.accrete.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;
import static org.accrete.storage.message.StorageIo.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.TableImage;
import org.accrete.storage.manifest.Manifest;
import org.accrete.storage.message.Chunking;

/** Storage agents on one thread and a virtual clock, over a network that loses and reorders. */
final class StorageCluster {
  static final int MOST_SEARCHES = 32;

  static final int CHUNK_BYTES = 100;
  private static final int LONGEST_DELAY_NANOS = 3_000_000;

  private record Event(long nanos, long serial, Runnable action) {}

  final Random random;
  final List<Member> members = new ArrayList<>();
  final Map<Long, List<Part>> committed = new LinkedHashMap<>();
  final Set<Long> open = new TreeSet<>();
  final Set<Long> staged = new TreeSet<>();
  final Set<NodeId> sick = new HashSet<>();
  final Set<Long> irreplaceable = new TreeSet<>();
  final Map<NodeId, String> racks = new HashMap<>();
  final Set<NodeId> addressed = new TreeSet<>();
  double loss;

  /** For the nodes that start from now on. */
  Chunking chunking = new Chunking(CHUNK_BYTES);

  private final Map<Part, byte[]> contents = new HashMap<>();
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::serial));
  private Optional<Processors> processors = Optional.empty();
  private List<Replicas> placement;
  private long now;
  private long serial;
  private long version;
  private long nextTable;

  /** Nodes on the given hosts, and one partition, which is placed on the first two. */
  StorageCluster(Path folder, long seed, String... hosts) throws IOException {
    random = new Random(seed);
    for (String host : hosts) {
      String name = "node" + members.size();
      members.add(new Member(new NodeId(name), host, new FlakyDisk(folder.resolve(name))));
    }
    placement = List.of(replicas(0, 1));
    announce();
  }

  /** From now on frames keep their order, and take their nodes' time. */
  Processors chargeForFrames() {
    processors = Optional.of(new Processors(this));
    return processors.get();
  }

  Member node(int index) {
    return members.get(index);
  }

  void place(int owner, int... backups) {
    place(List.of(replicas(owner, backups)));
  }

  void placeWithCold(int owner, int backup, int cold) {
    List<NodeId> backups = List.of(node(backup).id);
    place(
        List.of(
            new Replicas(
                node(owner).id, backups, List.of(node(cold).id), Optional.empty(), false)));
  }

  void place(List<Replicas> partitions) {
    placement = partitions;
    announce();
  }

  Replicas replicas(int owner, int... backups) {
    return new Replicas(
        node(owner).id, Arrays.stream(backups).mapToObj(each -> node(each).id).toList());
  }

  Manifest announce() {
    Map<NodeId, String> hosts = new LinkedHashMap<>();
    members.stream()
        .filter(member -> member.up)
        .forEach(member -> hosts.put(member.id, member.host));
    Map<NodeId, String> domains = new LinkedHashMap<>(hosts);
    domains.replaceAll(racks::getOrDefault);
    Manifest manifest =
        new Manifest(
            ++version,
            placement,
            hosts,
            domains,
            Set.copyOf(sick),
            2,
            new LinkedHashMap<>(committed),
            Set.copyOf(open),
            Set.copyOf(staged),
            Set.copyOf(irreplaceable),
            nextTable);
    members.forEach(member -> member.storage.update(manifest));
    return manifest;
  }

  /** Opens a new table and makes up its only part. */
  Part invent(int bytes) {
    byte[] content = new byte[bytes];
    random.nextBytes(content);
    return invent(content);
  }

  Part invent(byte[] content) {
    return invent(content, 0);
  }

  Part invent(byte[] content, int ordinal) {
    return invent(content, 0, ordinal);
  }

  /** Opens a new table, whose parts all have the same bytes. */
  List<Part> inventOnePerPartition(int bytes) {
    Part first = invent(bytes);
    List<Part> parts = new ArrayList<>();
    for (int partition = 0; partition < placement.size(); partition++) {
      parts.add(new Part(first.table(), partition, 0, 1, bytes, first.checksum()));
      contents.put(parts.getLast(), contents.get(first));
    }
    return parts;
  }

  /** A table file with a random body. */
  Part inventTable(int bodyBytes, int partition) {
    long[][] values = {random.longs(bodyBytes / Long.BYTES).toArray()};
    RowBlock rows =
        new RowBlock(List.of(Type.NUMBER), values, values[0].length, new SymbolDictionary());
    try (TableImage image = TableImage.unordered(rows, new NativeMemory())) {
      return invent(image.bytes().toArray(JAVA_BYTE), partition, 0);
    }
  }

  /** Opens a new table, whose only part is this run. */
  Part invent(TableImage run) {
    Part part = run.part(nextTable++, 0, 0);
    contents.put(part, run.bytes().toArray(JAVA_BYTE));
    open.add(part.table());
    announce();
    return part;
  }

  private Part invent(byte[] content, int partition, int ordinal) {
    Part part =
        new Part(
            nextTable++,
            partition,
            ordinal,
            1,
            content.length,
            Checksums.of(MemorySegment.ofArray(content)));
    contents.put(part, content);
    open.add(part.table());
    announce();
    return part;
  }

  MemorySegment bytes(Part part) {
    return MemorySegment.ofArray(requireNonNull(contents.get(part)));
  }

  CompletableFuture<DurablePart> publish(int from, Part part) {
    return node(from).storage.publish(part, bytes(part));
  }

  Part commit(int bytes) {
    return commit(invent(bytes));
  }

  Part commit(Part part) {
    await(publish(0, part));
    committed.put(part.table(), List.of(part));
    open.remove(part.table());
    announce();
    return part;
  }

  /** A table of so many small parts. */
  List<Part> commitMany(int count) {
    Part first = invent(8);
    List<Part> parts = new ArrayList<>();
    for (int ordinal = 0; ordinal < count; ordinal++) {
      parts.add(new Part(first.table(), 0, ordinal, 1, first.bytes(), first.checksum()));
      contents.put(parts.getLast(), contents.get(first));
      await(publish(0, parts.getLast()));
    }
    committed.put(first.table(), parts);
    open.remove(first.table());
    announce();
    return parts;
  }

  /** The nodes whose disks would still have the part after a power cut. */
  List<Integer> holders(Part part) {
    return IntStream.range(0, members.size())
        .filter(index -> node(index).disk.holdsDurably(part, requireNonNull(contents.get(part))))
        .boxed()
        .toList();
  }

  <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }

  void runUntil(BooleanSupplier condition) {
    long deadline = now + 900 * SECOND;
    while (!condition.getAsBoolean()) {
      assertTrue(now < deadline, "the cluster never got there");
      Event event = events.remove();
      now = event.nanos();
      event.action().run();
    }
  }

  void runFor(int seconds) {
    runForNanos(seconds * SECOND);
  }

  void runForNanos(long nanos) {
    long end = now + nanos;
    runUntil(() -> now >= end);
  }

  void after(long nanos, Runnable action) {
    events.add(new Event(now + nanos, serial++, action));
  }

  /** One node, through all its restarts. */
  final class Member implements Scheduler, Network {
    final NodeId id;
    final String host;
    final FlakyDisk disk;
    Storage storage;
    private boolean up = true;
    private int life;
    private long pausedUntilNanos;

    Member(NodeId id, String host, FlakyDisk disk) {
      this.id = id;
      this.host = host;
      this.disk = disk;
      storage = boot();
    }

    void kill() {
      up = false;
      life++;
    }

    /** Does nothing for so long, and then all that it missed. */
    void pause(long nanos) {
      pausedUntilNanos = now + nanos;
    }

    /** Comes back knowing no manifest. */
    void restart() {
      up = true;
      life++;
      storage = boot();
    }

    @Override
    public Runnable start(String name, Agent agent) {
      tick(agent);
      return () -> inThisLife(0, agent::step);
    }

    @Override
    public void compute(Runnable task) {
      blocking(task);
    }

    @Override
    public void blocking(Runnable task) {
      inThisLife(random.nextInt(LONGEST_DELAY_NANOS), task);
    }

    @Override
    public long nanos() {
      return now;
    }

    @Override
    public void send(NodeId to, Traffic traffic, byte[] frame) {
      Member peer =
          members.stream().filter(member -> member.id.equals(to)).findFirst().orElseThrow();
      addressed.add(to);
      Runnable arrival = () -> peer.storage.receive(id, frame);
      if (random.nextDouble() >= loss) {
        processors.ifPresentOrElse(
            each -> each.carry(id, to, frame, () -> peer.inThisLife(0, arrival)),
            () -> peer.inThisLife(random.nextInt(LONGEST_DELAY_NANOS), arrival));
      }
    }

    private Storage boot() {
      return new Storage(
          id,
          "test",
          this,
          this,
          disk,
          new NativeMemory(),
          new StorageTuning(chunking, StorageTuning.DEFAULT.scrubAfterSeconds(), MOST_SEARCHES),
          RunLimits.DEFAULT);
    }

    private void tick(Agent agent) {
      inThisLife(
          agent.maxSleepNanos(),
          () -> {
            agent.step();
            tick(agent);
          });
    }

    private void inThisLife(long nanos, Runnable action) {
      int born = life;
      after(
          nanos,
          () -> {
            if (up && life == born && now < pausedUntilNanos) {
              inThisLife(pausedUntilNanos - now, action);
            } else if (up && life == born) {
              action.run();
            }
          });
    }
  }
}
