package org.accrete.storage.upload;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
import org.accrete.storage.message.StorageMessage.Manner;
import org.accrete.storage.message.StorageMessage.Role;

/**
 * One new part on its way to all its replicas.
 *
 * <p>It succeeds only when the required replicas of the current manifest, or their stand-ins, have
 * each said that they fsynced it, and they span enough hosts. The publisher hears of that only when
 * no disk call is reading its bytes. The upload then goes on without them, until the cold replicas
 * have fetched the part from those who hold it.
 *
 * <p>A replica that lags gets a stand-in, and is excused: it fetches the part when it has time to
 * spare. The owner never does, because the next reader would then wait for it.
 *
 * <p>A stand-in costs a further transfer, and most replicas that lag catch up. So while further
 * parts of the table are being made, only one that lags for long is replaced.
 */
public final class PartUpload {
  /** Bytes in an offer pass no window, so only a part of this fraction of a chunk rides in one. */
  private static final int INLINE_DIVISOR = 4;

  /** By then a replica whose disk is full has been replaced, if the cluster can spare it. */
  private static final long REFUSAL_TIMEOUT_NANOS = 10 * SECOND;

  /** If so many lag in one replica's place, the trouble is probably not theirs. */
  private static final int MOST_STAND_INS = 3;

  /** A larger part leaves its publisher once, and the first to store it passes it on. */
  private static final int MOST_CHUNKS_SENT_TO_ALL = 32;

  /** For so long a replica may lag while other parts are being made. */
  private static final long PATIENCE_NANOS = 30 * SECOND;

  private final StorageIo io;
  private final ManifestView view;
  private final Part part;
  private final int chunks;
  private final MemorySegment bytes;
  private final Optional<List<NodeId>> targets;
  private final List<Part> mergedFrom;
  private final boolean isDraft;
  private final long beganNanos;
  private final CompletableFuture<DurablePart> outcome;
  private final Map<NodeId, Recipient> recipients = new LinkedHashMap<>();
  private List<NodeId> placed = List.of();
  private Optional<String> file;
  private int readers;
  private boolean ending;
  private boolean hasEnded;
  private boolean rechecking;
  private boolean damaged;

  public PartUpload(
      StorageIo io,
      ManifestView view,
      UploadRequest request,
      CompletableFuture<DurablePart> outcome) {
    this(
        io,
        view,
        request.part(),
        request.bytes(),
        request.file(),
        request.targets(),
        request.mergedFrom(),
        outcome);
  }

  private PartUpload(
      StorageIo io,
      ManifestView view,
      Part part,
      MemorySegment bytes,
      Optional<String> file,
      Optional<List<NodeId>> targets,
      List<Part> mergedFrom,
      CompletableFuture<DurablePart> outcome) {
    this.io = io;
    this.view = view;
    this.part = part;
    chunks = io.chunking().count(part);
    this.bytes = bytes;
    this.file = file;
    isDraft = file.isPresent();
    this.targets = targets;
    this.mergedFrom = mergedFrom;
    this.outcome = outcome;
    beganNanos = io.nanos();
  }

  /** One that has ended from the start, for a part that this node has stored. */
  static PartUpload ofStored(StorageIo io, ManifestView view, Part part) {
    PartUpload upload =
        new PartUpload(
            io,
            view,
            part,
            MemorySegment.NULL,
            Optional.empty(),
            Optional.empty(),
            List.of(),
            new CompletableFuture<>());
    upload.ending = true;
    upload.hasEnded = true;
    upload.storedAt(io.self());
    return upload;
  }

  static boolean isLarge(int chunks) {
    return chunks > MOST_CHUNKS_SENT_TO_ALL;
  }

  /** Whether the publisher has its outcome, and has taken back its bytes. */
  boolean hasEnded() {
    return hasEnded;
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
    Recipient recipient = recipient(node);
    recipient.took(chunks);
    recipient.hasStored = true;
    recipient.refusal = Optional.empty();
  }

  public void fetchingAt(NodeId node, StorageMessage.Fetching report) {
    Recipient recipient = recipient(node);
    recipient.took(report.chunks());
    recipient.noteMaking(report.manner() == Manner.MAKING);
    if (report.manner() == Manner.DOWNLOADING_SLOWLY
        && isLarge(chunks)
        && report.chunks() < chunks / 2) {
      recipient.saysSlow = true;
      recipient.lags = true;
    }
  }

  public void refusedAt(NodeId node, String reason) {
    recipient(node).refused(reason, io.nanos());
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

  /** Reminds the nodes that have not answered, and says whether the upload is over. */
  boolean advance(
      Consumer<PartUpload> keepHere,
      LagDetector firstCopies,
      LagDetector laterCopies,
      boolean morePartsFollow) {
    followManifest();
    List<Recipient> required = targets().stream().map(this::recipient).toList();
    if (!hasEnded && !settle(required)) {
      return true;
    }
    List<Recipient> replicas = Stream.concat(required.stream(), cold()).toList();
    if (hasEnded && (view.isDead(part) || sources().isEmpty() || areStored(replicas))) {
      recipients.values().stream().filter(Recipient::wasOffered).forEach(this::excuse);
      return true;
    }
    if (ending && !hasEnded) {
      return false;
    }
    boolean isPatient = morePartsFollow && io.nanos() - beganNanos < PATIENCE_NANOS;
    replicas.stream()
        .skip(1)
        .filter(replica -> !isPatient || replica.saysSlow)
        .forEach(replica -> replaceIfLagging(replica, replicas));
    List<Recipient> awaited = replicas.stream().map(Recipient::current).toList();
    recipients.values().stream()
        .filter(each -> each.wasOffered() && !awaited.contains(each))
        .forEach(this::excuse);
    boolean isFirstCopy = sources().stream().allMatch(io.self()::equals);
    boolean sendsOnce = isFirstCopy && isLarge(chunks);
    boolean isSending = false;
    for (Recipient next : awaited.stream().filter(each -> !each.hasStored).toList()) {
      Role role = roleOf(next, required, replicas);
      if (next.node.equals(io.self()) && (role == Role.REQUIRED || isDraft) && !hasEnded) {
        if (next.refusal.isEmpty() || !next.wasJustAsked(io.nanos())) {
          keepHere.accept(this);
        }
      } else if (chunks == 1) {
        // A small answer's writer sends the cold copies itself, and they should arrive first.
        if (role == Role.REQUIRED || hasEnded) {
          offer(next, role);
        }
      } else if (!(sendsOnce && isSending) || next.wasOffered()) {
        offer(next, role);
        next.await(isFirstCopy ? firstCopies : laterCopies, chunks, isPatient, io.nanos());
        isSending |= next.fetchesInTime();
      }
    }
    return false;
  }

  /** Stand-ins suit only the replicas beside which they were chosen. */
  private void followManifest() {
    List<NodeId> now = Stream.concat(targets().stream(), view.coldReplicas(part).stream()).toList();
    if (!now.equals(placed)) {
      placed = now;
      recipients.keySet().retainAll(now);
      recipients.values().forEach(each -> each.standIns.clear());
    }
    // A node that left may come back with an empty disk.
    recipients.keySet().removeIf(node -> !isReachable(node));
    recipients.values().forEach(each -> each.standIns.removeIf(other -> !isReachable(other.node)));
  }

  /** Gives the publisher its outcome, if there is one yet. Says false once that is a failure. */
  private boolean settle(List<Recipient> required) {
    List<NodeId> holders = required.stream().map(each -> each.current().node).toList();
    Optional<Exception> failure =
        damaged ? Optional.of(new CorruptBlock(part, 0)) : failure(required).map(IOException::new);
    ending = failure.isPresent() || (areStored(required) && areEnough(holders));
    hasEnded = ending && readers == 0;
    if (hasEnded) {
      failure.ifPresentOrElse(
          outcome::completeExceptionally, () -> outcome.complete(new DurablePart(part, holders)));
    }
    return !hasEnded || failure.isEmpty();
  }

  private static boolean areStored(List<Recipient> replicas) {
    return replicas.stream().allMatch(each -> each.current().hasStored);
  }

  private void replaceIfLagging(Recipient replica, List<Recipient> replicas) {
    if (targets.isPresent()
        || !replica.lags
        || replica.refusal.isPresent()
        || replica.current().isDependable()
        || replica.standIns.size() >= MOST_STAND_INS) {
      return;
    }
    List<NodeId> others =
        replicas.stream()
            .filter(each -> each != replica)
            .flatMap(each -> Stream.of(each.node, each.current().node))
            .toList();
    List<NodeId> tried = Stream.concat(recipients.keySet().stream(), Stream.of(io.self())).toList();
    StandInChooser.choose(view.manifest(), part, replica.node, others, tried)
        .ifPresent(node -> replica.standIns.add(recipient(node)));
  }

  private Recipient recipient(NodeId node) {
    return recipients.computeIfAbsent(node, Recipient::new);
  }

  /** The nodes that can supply the part. This one has other parts to send, so it comes last. */
  private List<NodeId> sources() {
    return Stream.concat(
            recipients.values().stream().filter(each -> each.hasStored).map(each -> each.node),
            hasEnded ? Stream.empty() : Stream.of(io.self()))
        .distinct()
        .sorted(Comparator.comparing(io.self()::equals))
        .toList();
  }

  private List<NodeId> targets() {
    if (targets.isPresent()) {
      return targets.get().stream().filter(this::isReachable).toList();
    }
    List<NodeId> replicas = view.requiredReplicas(view.partitionOf(part));
    return view.isStaged(part) ? replicas.stream().limit(1).toList() : replicas;
  }

  /** One that has no room is left to repair. */
  private Stream<Recipient> cold() {
    return targets.isPresent() || view.isStaged(part)
        ? Stream.empty()
        : view.coldReplicas(part).stream()
            .map(this::recipient)
            .filter(each -> each.refusal.isEmpty());
  }

  private boolean isReachable(NodeId node) {
    return view.isUp(node) || (targets.isPresent() && node.equals(io.self()));
  }

  private boolean areEnough(List<NodeId> replicas) {
    return targets.isPresent()
        || (view.isStaged(part) ? !replicas.isEmpty() : view.spanEnoughHosts(replicas));
  }

  private Optional<String> failure(List<Recipient> required) {
    if (view.isDead(part)) {
      return Optional.of("table " + part.table() + " is no longer wanted");
    }
    return required.stream()
        .map(Recipient::current)
        .flatMap(each ->
            each
                .refusal
                .filter(refusal -> io.nanos() - refusal.sinceNanos() > REFUSAL_TIMEOUT_NANOS)
                .map(refusal -> "node " + each.node + " cannot store a table: " + refusal.reason())
                .stream())
        .findFirst();
  }

  private static Role roleOf(Recipient node, List<Recipient> required, List<Recipient> replicas) {
    if (required.contains(node)) {
      return Role.REQUIRED;
    }
    return replicas.contains(node) ? Role.COLD : Role.STAND_IN;
  }

  private void offer(Recipient to, Role role) {
    boolean isFirst = !to.wasOffered();
    List<NodeId> sources = sources();
    if (!to.takeOffer(sources, io.nanos())) {
      return;
    }
    boolean isRequired = role == Role.REQUIRED && !hasEnded;
    boolean inline =
        isFirst
            && isRequired
            && mergedFrom.isEmpty()
            && part.bytes() <= io.chunking().chunkBytes() / INLINE_DIVISOR;
    StorageFrame frame =
        StorageFrame.of(
            new StorageMessage.Offer(part, role, sources, isRequired ? mergedFrom : List.of()),
            inline ? (int) part.bytes() : 0);
    if (inline) {
      frame.payload().copyFrom(bytes);
    }

    io.send(to.node, frame);
  }

  /** Only a node that lags, or that stood in for one, is told that nobody waits for it. */
  private void excuse(Recipient recipient) {
    boolean isInvolved =
        recipient.current() != recipient
            || recipients.values().stream().anyMatch(each -> each.standIns.contains(recipient));
    if (isInvolved && !recipient.hasStored && recipient.takeExcuse(sources())) {
      io.send(recipient.node, new StorageMessage.Excuse(part, sources()));
    }
  }
}
