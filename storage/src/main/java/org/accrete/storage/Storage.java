package org.accrete.storage;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.accrete.core.env.Disk;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.storage.PartLease;
import org.accrete.core.storage.PartRecipe;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunLimits;
import org.accrete.storage.files.BackgroundSync;
import org.accrete.storage.files.DiskMonitor;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.manifest.Manifest;
import org.accrete.storage.manifest.ReplicaReport;
import org.accrete.storage.message.StorageFrame;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.upload.DraftFile;
import org.accrete.storage.upload.UploadRequest;

/** One node's table files, and its share in keeping each on two hosts. Safe for any thread. */
public final class Storage implements PartStorage {
  /** Further frames are dropped, which the protocol recovers from like any other loss. */
  private static final long MAX_QUEUED_FRAME_BYTES = 48 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 256;

  private final StorageIo io;
  private final LocalParts local;
  private final PartFiles files;
  private final DiskMonitor monitor;
  private final Memory memory;
  private final DiskCheckpoints checkpoints;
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
      StorageTuning tuning,
      RunLimits runLimits) {
    this.memory = memory;
    io = new StorageIo(self, scheduler, network, tuning.chunking());
    monitor = new DiskMonitor(io, disk);
    BackgroundSync backgroundSync = new BackgroundSync(disk, scheduler::nanos, scheduler::blocking);
    checkpoints =
        new DiskCheckpoints(
            disk, monitor::write, monitor::hasJustRefusedAPart, backgroundSync, build);
    files = new PartFiles(disk, monitor, backgroundSync, scheduler.nanos());
    local = new LocalParts(io, files);
    agent = new StorageAgent(io, files, local, monitor, backgroundSync, memory, tuning, runLimits);
    io.start(agent);
  }

  /** Deletes no dead file of a table with a lower id. It must come before the manifest. */
  public void keepBelow(long table) {
    agent.keepBelow(table);
  }

  public void update(Manifest manifest) {
    latest.set(manifest);
    if (!updateQueued.getAndSet(true)) {
      io.post(() -> {
        updateQueued.set(false);
        agent.update(requireNonNull(latest.get()));
      });
    }
  }

  /**
   * Takes the term in which each running stage began, by the stage's id. It must come before anyone
   * uses those stages' {@link #checkpoints}.
   */
  public void identifyStages(Map<Long, Long> terms) {
    checkpoints.identifyStages(terms);
    agent.setStagesAreRunning(!terms.isEmpty());
  }

  /** They are asked on the agent's thread, whenever a part is offered that this node lacks. */
  public void useRecipes(Function<Part, Optional<PartRecipe>> recipes) {
    agent.useRecipes(recipes);
  }

  /** The checkpoints that are kept on the same disk. */
  public CheckpointStorage checkpoints() {
    return checkpoints;
  }

  public ReplicaReport report() {
    return agent.report();
  }

  /**
   * Takes a frame of {@code Traffic.PARTS}.
   *
   * @throws MalformedMessage if it is garbage
   */
  public void receive(NodeId from, byte[] bytes) {
    StorageFrame frame = StorageFrame.decode(bytes);
    long cost = (long) bytes.length + FRAME_OVERHEAD_BYTES;
    if (queuedFrameBytes.get() < MAX_QUEUED_FRAME_BYTES) {
      queuedFrameBytes.addAndGet(cost);
      io.post(() -> {
        queuedFrameBytes.addAndGet(-cost);
        agent.receive(from, frame);
      });
    }
  }

  @Override
  public Optional<MemorySegment> open(Part part) {
    Optional<MemorySegment> mapping = local.mapping(part);
    if (mapping.isEmpty() && queuedDemands.add(part)) {
      io.post(() -> {
        queuedDemands.remove(part);
        agent.demand(part);
      });
    }
    return mapping;
  }

  @Override
  public void suspect(Part part) {
    local.withdraw(part);
    io.post(() -> agent.suspect(part));
  }

  @Override
  public void diskRefused(String reason) {
    monitor.refused(reason);
  }

  /** Works from any node: the part goes to its partition's replicas, be this node one or not. */
  @Override
  public CompletableFuture<DurablePart> publish(Part part, MemorySegment bytes) {
    return upload(new UploadRequest(part, bytes, Optional.empty(), Optional.empty(), List.of()));
  }

  @Override
  public void stillMaking(Set<Long> tables) {
    agent.stillMaking(tables);
  }

  @Override
  public PartDraft newDraft() {
    return new DraftFile(io, files, memory, this::upload);
  }

  @Override
  public CompletableFuture<DurablePart> copyTo(List<NodeId> nodes, Part part, MemorySegment bytes) {
    return upload(new UploadRequest(part, bytes, Optional.empty(), Optional.of(nodes), List.of()));
  }

  @Override
  public CompletableFuture<Optional<MemorySegment>> openLocal(Part part) {
    Optional<MemorySegment> mapping = local.mapping(part);
    if (mapping.isPresent()) {
      return CompletableFuture.completedFuture(mapping);
    }
    CompletableFuture<Optional<MemorySegment>> outcome = new CompletableFuture<>();
    io.post(() -> agent.openLocal(part, outcome));
    return outcome;
  }

  @Override
  public void discard(Part run) {
    io.post(() -> agent.discard(run));
  }

  private CompletableFuture<DurablePart> upload(UploadRequest request) {
    CompletableFuture<DurablePart> outcome = new CompletableFuture<>();
    io.post(() -> agent.upload(request, outcome));
    return outcome;
  }

  @Override
  public CompletableFuture<PartLease> read(Part part) {
    CompletableFuture<PartLease> outcome = new CompletableFuture<>();
    io.post(() -> agent.read(part, outcome));
    return outcome;
  }
}
