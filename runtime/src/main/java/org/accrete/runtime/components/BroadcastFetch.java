package org.accrete.runtime.components;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.accrete.core.storage.PartLease;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;

/**
 * Borrows all the parts of a table that every node reads. Each is read once, so none is written to
 * this node's disk. They are asked for many at a time, so that requests to one node share a packet.
 */
final class BroadcastFetch implements AutoCloseable {
  /** Enough to keep the links busy past a few slow holders. Each is a request to look after. */
  static final int MOST_ASKED = 128;

  /** Of the parts that have been asked for and not taken, unless they are only two. */
  static final long MOST_BYTES = 64 << 20;

  /** Whoever takes it closes the lease. */
  record Arrived(Part part, PartLease lease) {}

  private final Queue<Part> unasked;
  private final Map<Part, CompletableFuture<PartLease>> asked = new LinkedHashMap<>();
  private final List<Arrived> arrived = new ArrayList<>();

  BroadcastFetch(List<Part> inTurn) {
    unasked = new ArrayDeque<>(inTurn);
  }

  /** Asks for the next parts, and says whether all have arrived. */
  boolean advance(PartStorage parts) {
    if (asked.size() <= MOST_ASKED / 2) {
      askForMore(parts);
    }
    asked
        .entrySet()
        .removeIf(each -> {
          Optional<PartLease> lease = outcome(each.getKey(), each.getValue(), parts);
          lease.ifPresent(bytes -> arrived.add(new Arrived(each.getKey(), bytes)));
          return lease.isPresent();
        });
    return unasked.isEmpty() && asked.isEmpty();
  }

  private void askForMore(PartStorage parts) {
    long bytes =
        Stream.concat(asked.keySet().stream(), arrived.stream().map(Arrived::part))
            .mapToLong(Part::bytes)
            .sum();
    while (!unasked.isEmpty() && asked.size() < MOST_ASKED) {
      bytes += unasked.element().bytes();
      if (bytes > MOST_BYTES && asked.size() + arrived.size() >= 2) {
        return;
      }
      asked.put(unasked.element(), parts.read(unasked.remove()));
    }
  }

  /** A part that nobody lends is demanded, which lasts, and tells the leader if it is lost. */
  private static Optional<PartLease> outcome(
      Part part, CompletableFuture<PartLease> read, PartStorage parts) {
    return switch (read.state()) {
      case RUNNING -> Optional.empty();
      case SUCCESS -> Optional.of(read.resultNow());
      case FAILED, CANCELLED -> parts.open(part).map(bytes -> new PartLease(bytes, () -> {}));
    };
  }

  /** Those that have come since the last call, in any order. */
  List<Arrived> takeArrived() {
    List<Arrived> taken = List.copyOf(arrived);
    arrived.clear();
    return taken;
  }

  @Override
  public void close() {
    for (CompletableFuture<PartLease> read : asked.values()) {
      read.cancel(false);
      var _ = read.thenAccept(PartLease::close);
    }
    takeArrived().forEach(each -> each.lease().close());
  }
}
