package org.accrete.storage;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.accrete.base.memory.Memory;
import org.accrete.base.table.Part;
import org.accrete.base.table.Unread;
import org.accrete.base.world.Disk;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;
import org.accrete.base.world.Scheduler;
import org.accrete.engine.port.Checkpoints;
import org.accrete.engine.port.Decisions.Durable;
import org.accrete.engine.port.Parts;
import org.accrete.storage.download.Borrowed;
import org.accrete.storage.files.Fullness;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.files.Writeback;
import org.accrete.storage.manifest.Holdings;
import org.accrete.storage.manifest.Manifest;
import org.accrete.storage.message.Chunking;
import org.accrete.storage.message.Frame;
import org.accrete.storage.message.Surroundings;

/** One node's table files, and its share in keeping each on two hosts. Safe for any thread. */
public final class Storage implements Parts {
  /** Further frames are dropped, which the protocol mends like any other loss. */
  private static final long MAX_QUEUED_FRAME_BYTES = 48 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 256;

  private final Surroundings world;
  private final LocalParts local;
  private final PartFiles files;
  private final Fullness fullness;
  private final Checkpoints checkpoints;
  private final StorageAgent agent;
  private final Set<Part> queuedDemands = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Manifest> latest = new AtomicReference<>(Manifest.UNKNOWN);
  private final AtomicBoolean updateQueued = new AtomicBoolean();
  private final AtomicLong queuedFrameBytes = new AtomicLong();

  /** Starts the agent. Only checkpoints that this {@code build} wrote will be read. */
  public Storage(
      NodeId self,
      String build,
      Scheduler scheduler,
      Network network,
      Disk disk,
      Memory memory,
      Chunking chunking) {
    world = new Surroundings(self, scheduler, network, chunking);
    fullness = new Fullness(world, disk);
    Writeback writeback = new Writeback(disk, scheduler::nanos, scheduler::blocking);
    checkpoints = new DiskCheckpoints(disk, writeback, build);
    files = new PartFiles(disk, fullness, writeback);
    local = new LocalParts(world, files);
    agent = new StorageAgent(world, files, local, fullness, writeback, memory);
    world.start(agent);
  }

  public void update(Manifest manifest) {
    latest.set(manifest);
    if (!updateQueued.getAndSet(true)) {
      world.post(() -> {
        updateQueued.set(false);
        agent.update(requireNonNull(latest.get()));
      });
    }
  }

  /** The checkpoints that are kept on the same disk. */
  public Checkpoints checkpoints() {
    return checkpoints;
  }

  public Holdings holdings() {
    return agent.holdings();
  }

  /**
   * Takes a frame of {@code Traffic.PARTS}.
   *
   * @throws MalformedMessage if it is garbage
   */
  public void receive(NodeId from, byte[] bytes) {
    Frame frame = Frame.decode(bytes);
    long cost = (long) bytes.length + FRAME_OVERHEAD_BYTES;
    if (queuedFrameBytes.get() < MAX_QUEUED_FRAME_BYTES) {
      queuedFrameBytes.addAndGet(cost);
      world.post(() -> {
        queuedFrameBytes.addAndGet(-cost);
        agent.receive(from, frame);
      });
    }
  }

  @Override
  public Optional<MemorySegment> open(Part part, Unread unread) {
    Optional<MemorySegment> mapping = local.mapping(part, unread);
    if (mapping.isEmpty() && queuedDemands.add(part)) {
      world.post(() -> {
        queuedDemands.remove(part);
        agent.demand(part, unread);
      });
    }
    return mapping;
  }

  @Override
  public long revision(Part part) {
    return files.revision(part);
  }

  @Override
  public void diskRefused(String reason) {
    fullness.refused(reason, 0);
  }

  /** Works from any node: the part goes to its partition's replicas, be this node one or not. */
  @Override
  public CompletableFuture<Durable> publish(Part part, MemorySegment bytes) {
    if (bytes.byteSize() != part.bytes()) {
      throw new IllegalArgumentException(part + " cannot be " + bytes.byteSize() + " bytes long");
    }
    CompletableFuture<Durable> outcome = new CompletableFuture<>();
    world.post(() -> agent.publish(part, bytes, outcome));
    return outcome;
  }

  /**
   * Lends a part, wherever it is kept. Fails with an {@link java.io.IOException} if no node that
   * can be reached has it.
   */
  public CompletableFuture<Borrowed> read(Part part) {
    CompletableFuture<Borrowed> outcome = new CompletableFuture<>();
    world.post(() -> agent.read(part, outcome));
    return outcome;
  }
}
