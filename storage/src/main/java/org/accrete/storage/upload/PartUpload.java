package org.accrete.storage.upload;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.StorageFrame;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.message.StorageMessage;

/**
 * One new part on its way to its replicas.
 *
 * <p>It succeeds only when the replicas of the current manifest have each said that they fsynced
 * it, and they span enough hosts. It ends only when no disk call is reading the publisher's bytes.
 */
public final class PartUpload {
  private static final long REPEAT_NANOS = SECOND / 2;

  /** Bytes in an offer pass no window, so only a part of this fraction of a chunk rides in one. */
  private static final int INLINE_DIVISOR = 4;

  /** By then a replica whose disk is full has been replaced, if the cluster can spare it. */
  private static final long REFUSAL_TIMEOUT_NANOS = 10 * SECOND;

  private record Refusal(String reason, long sinceNanos) {}

  private final StorageIo io;
  private final ManifestView view;
  private final Part part;
  private final MemorySegment bytes;
  private final UploadRequest request;
  private final CompletableFuture<DurablePart> outcome;
  private final Set<NodeId> holders = new LinkedHashSet<>();
  private final Map<NodeId, Refusal> refusals = new LinkedHashMap<>();
  private final Map<NodeId, Long> offeredNanos = new HashMap<>();
  private final Set<NodeId> announced = new HashSet<>();
  private Optional<String> file;
  private int readers;
  private boolean ending;
  private boolean rechecking;
  private boolean damaged;

  public PartUpload(
      StorageIo io,
      ManifestView view,
      UploadRequest request,
      CompletableFuture<DurablePart> outcome) {
    this.io = io;
    this.view = view;
    this.request = request;
    part = request.part();
    bytes = request.bytes();
    file = request.file();
    this.outcome = outcome;
  }

  Part part() {
    return part;
  }

  Protection protection() {
    return view.protection(part);
  }

  /** The request's file, for the first caller only, who must rename or delete it. */
  Optional<String> takeFile() {
    Optional<String> taken = file;
    file = Optional.empty();
    return taken;
  }

  public void storedAt(NodeId node) {
    holders.add(node);
    refusals.remove(node);
  }

  public void refusedAt(NodeId node, String reason) {
    refusals.putIfAbsent(node, new Refusal(reason, io.nanos()));
    offeredNanos.put(node, io.nanos());
  }

  /**
   * A replica got bytes that do not match. If they are a mapped file that has rotted since it was
   * published, no replica ever will get the right ones, so the upload fails.
   */
  public void recheck() {
    if (rechecking || acquire().isEmpty()) {
      return;
    }
    rechecking = true;
    Consumer<Boolean> finish =
        intact -> {
          release();
          rechecking = false;
          damaged |= !intact;
        };
    io.callBlocking(
        () -> Checksums.of(bytes) == part.checksum(), finish, _ -> finish.accept(false));
  }

  /** The bytes, which stay valid until a matching {@link #release}; nothing once it is ending. */
  Optional<MemorySegment> acquire() {
    if (ending) {
      return Optional.empty();
    }
    readers++;
    return Optional.of(bytes);
  }

  void release() {
    readers--;
  }

  /** Reminds the replicas that have not answered, and says whether the upload is over. */
  boolean advance(Consumer<PartUpload> keepHere) {
    // A node that left may come back with an empty disk.
    holders.removeIf(node -> !isReachable(node));
    List<NodeId> replicas = targets();
    refusals.keySet().retainAll(replicas);
    Optional<Exception> failure =
        damaged ? Optional.of(new CorruptBlock(part, 0)) : failure().map(IOException::new);
    boolean durable = holders.containsAll(replicas) && areEnough(replicas);
    ending = durable || failure.isPresent();
    if (!ending) {
      if (holders.contains(io.self())) {
        announce();
      }
      for (NodeId replica : replicas) {
        if (!holders.contains(replica)) {
          if (!replica.equals(io.self())) {
            offer(replica);
          } else if (!refusals.containsKey(replica) || isDue(replica)) {
            keepHere.accept(this);
          }
        }
      }
    } else if (readers == 0) {
      if (failure.isEmpty()) {
        announce();
      }
      DurablePart stored = new DurablePart(part, replicas);
      failure.ifPresentOrElse(outcome::completeExceptionally, () -> outcome.complete(stored));
      return true;
    }
    return false;
  }

  /** Cold replicas fetch their copies while the backup does. */
  private void announce() {
    if (request.targets().isEmpty()) {
      for (NodeId cold : view.coldReplicas(part)) {
        if (announced.add(cold)) {
          io.send(cold, new StorageMessage.Announce(part));
        }
      }
    }
  }

  private List<NodeId> targets() {
    if (request.targets().isPresent()) {
      return request.targets().get().stream().filter(this::isReachable).toList();
    }
    List<NodeId> replicas = view.requiredReplicas(view.partitionOf(part));
    return view.isStaged(part) ? replicas.stream().limit(1).toList() : replicas;
  }

  private boolean isReachable(NodeId node) {
    return view.isUp(node) || (request.targets().isPresent() && node.equals(io.self()));
  }

  private boolean areEnough(List<NodeId> replicas) {
    return request.targets().isPresent()
        || (view.isStaged(part) ? !replicas.isEmpty() : view.spanEnoughHosts(replicas));
  }

  private Optional<String> failure() {
    if (view.isDead(part)) {
      return Optional.of("table " + part.table() + " is no longer wanted");
    }
    return refusals.entrySet().stream()
        .filter(each -> io.nanos() - each.getValue().sinceNanos() > REFUSAL_TIMEOUT_NANOS)
        .findFirst()
        .map(
            each -> "node " + each.getKey() + " cannot store a table: " + each.getValue().reason());
  }

  private boolean isDue(NodeId replica) {
    Long last = offeredNanos.get(replica);
    return last == null || io.nanos() - last > REPEAT_NANOS;
  }

  private void offer(NodeId replica) {
    if (isDue(replica)) {
      Long last = offeredNanos.put(replica, io.nanos());
      boolean inline =
          last == null
              && request.mergedFrom().isEmpty()
              && part.bytes() <= io.chunking().chunkBytes() / INLINE_DIVISOR;
      StorageFrame frame =
          StorageFrame.of(
              new StorageMessage.Offer(part, request.mergedFrom()),
              inline ? (int) part.bytes() : 0);
      frame.payload().copyFrom(bytes.asSlice(0, frame.payload().byteSize()));
      io.send(replica, frame);
    }
  }
}
