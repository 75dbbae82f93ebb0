package org.accrete.storage.upload;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.jspecify.annotations.Nullable;

/** What an upload knows of one node that is to store its part. */
final class Recipient {
  private static final long REPEAT_NANOS = SECOND / 2;

  record Refusal(String reason, long sinceNanos) {}

  final NodeId node;

  /** For a replica that lags, the nodes that have been asked in its place. */
  final List<Recipient> standIns = new ArrayList<>();

  boolean hasStored;
  boolean lags;

  /** Whether it has said that several publishers found it slow. */
  boolean saysSlow;

  Optional<Refusal> refusal = Optional.empty();

  private @Nullable LagDetector detector;
  private @Nullable Transfer transfer;
  private List<NodeId> offeredSources = List.of();
  private List<NodeId> excusedWithSources = List.of();
  private long offeredNanos;
  private boolean isMaking;

  Recipient(NodeId node) {
    this.node = node;
  }

  boolean wasOffered() {
    return !offeredSources.isEmpty();
  }

  /** Says whether to make an offer with these sources now, and if so counts it as made. */
  boolean takeOffer(List<NodeId> sources, long nowNanos) {
    boolean isDue =
        (refusal.isEmpty() && !sources.equals(offeredSources)) || !wasJustAsked(nowNanos);
    if (isDue) {
      offeredSources = sources;
      excusedWithSources = List.of();
      offeredNanos = nowNanos;
    }
    return isDue;
  }

  /** The same for an excuse, which is repeated only if it names other sources. */
  boolean takeExcuse(List<NodeId> sources) {
    boolean isDue = !sources.equals(excusedWithSources);
    excusedWithSources = sources;
    return isDue;
  }

  boolean wasJustAsked(long nowNanos) {
    return nowNanos - offeredNanos <= REPEAT_NANOS;
  }

  void refused(String reason, long nowNanos) {
    refusal = refusal.or(() -> Optional.of(new Refusal(reason, nowNanos)));
    offeredNanos = nowNanos;
  }

  /**
   * Counts the time since the last call against the node, and judges whether it lags. That verdict
   * stands, unless the node {@code mayCatchUp} and has no stand-in.
   */
  void await(LagDetector among, int chunks, boolean mayCatchUp, long nowNanos) {
    if (isMaking) {
      return;
    }
    if (detector == null || transfer == null) {
      detector = among;
      transfer = among.begin(node, chunks, nowNanos);
    }
    transfer.await(nowNanos);
    lags =
        (lags && (saysSlow || !mayCatchUp || !standIns.isEmpty()))
            || detector.lags(transfer, nowNanos);
  }

  /** Making a part takes another time than fetching one, so it is not judged. */
  void noteMaking(boolean making) {
    isMaking = making;
    if (making && detector != null && transfer != null) {
      detector.forget(transfer);
      transfer = null;
    }
  }

  void took(int chunks) {
    if (transfer != null) {
      transfer.took(chunks);
    }
  }

  /** Whether it has the part, or can be expected to have it soon. */
  boolean isDependable() {
    return hasStored || (!lags && refusal.isEmpty());
  }

  /** Whether it will soon be a source for the others, by fetching the part. */
  boolean fetchesInTime() {
    return isDependable() && !isMaking;
  }

  /** The node that holds this replica's copy, or is expected to. */
  Recipient current() {
    return Stream.concat(Stream.of(this), standIns.stream())
        .filter(each -> each.hasStored)
        .findFirst()
        .or(() -> standIns.stream().filter(Recipient::isDependable).findFirst())
        .orElse(this);
  }
}
