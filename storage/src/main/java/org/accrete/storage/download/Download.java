package org.accrete.storage.download;

import static java.util.Objects.requireNonNull;
import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.message.StorageMessage;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one part, chunk by chunk, from whoever has it.
 *
 * <p>The receiver asks for every chunk, so it alone bounds what is in flight and recovers from what
 * is lost. Chunks are written in order and the part arrives only if they add up to its checksum, so
 * they may come from any mix of sources. It moves to a holder that answers faster.
 *
 * <p>Silence does not show that a chunk was lost. A link keeps its order, so a source is asked for
 * a chunk again only once it has said that it has nothing more to send.
 *
 * <p>If this node has a damaged file of the part, it also tries to mend that: first alone, and then
 * with each other damaged file that it hears of.
 */
public final class Download {
  /** Why a part is wanted, most urgent first. */
  public enum Priority {
    /** Somebody is waiting to read it. */
    DEMANDED,
    /** Somebody is waiting for it to be durable. */
    OFFERED,
    REPAIR,
    /** A stand-in has the copy meanwhile. */
    EXCUSED
  }

  private static final int WINDOW_CHUNKS = 16;

  /** A request is a packet and a step on both nodes, so a busy download asks for several chunks. */
  private static final int CHUNKS_PER_REQUEST = 4;

  private static final long SOURCE_TIMEOUT_NANOS = SECOND;
  private static final long WINDOW_TIMEOUT_NANOS = 4 * SECOND;

  /** After this long without a chunk, a sick node's copy counts as none, but is still asked for. */
  private static final long SICK_SOURCE_TIMEOUT_NANOS = 3 * SECOND;

  /** A file that did not help may do so later, if it could not be read at the time. */
  private static final long MEND_AGAIN_NANOS = 60 * SECOND;

  private record Request(NodeId source, long atNanos) {}

  private final StorageIo io;
  private final ManifestView view;
  private final Part part;
  private final DownloadSink sink;
  private final SourceDelays delays;

  /** The nodes that are known to have the part. */
  private final Set<NodeId> holders = new LinkedHashSet<>();

  /** By chunk, the requests that have not been answered. */
  private final Map<Integer, Request> unanswered = new TreeMap<>();

  private final Map<Integer, MemorySegment> unwritten = new HashMap<>();
  private final CRC32C checksum = new CRC32C();
  private final Set<NodeId> contributors = new LinkedHashSet<>();

  /** When each node's damaged file was last tried. */
  private final Map<NodeId, Long> triedNanos = new HashMap<>();

  private Priority priority;
  private ReplicaSearch search;
  private @Nullable NodeId source;
  private @Nullable IOException cancellation;
  private int written;
  private int received;
  private int requested;
  private boolean writing;
  private boolean ended;
  private long heardNanos;
  private OptionalLong awaitsSickSince = OptionalLong.empty();

  Download(
      StorageIo io,
      ManifestView view,
      SourceDelays delays,
      Part part,
      Priority priority,
      DownloadSink sink) {
    this.delays = delays;
    this.io = io;
    this.view = view;
    this.part = part;
    this.priority = priority;
    this.sink = sink;
    this.search = new ReplicaSearch(io, view, part, holders);
    this.heardNanos = io.nanos();
  }

  Part part() {
    return part;
  }

  Priority priority() {
    return priority;
  }

  void setPriority(Priority wanted) {
    priority = wanted;
  }

  int chunksWritten() {
    return written;
  }

  boolean hasEnded() {
    return ended;
  }

  Optional<NodeId> source() {
    return Optional.ofNullable(source);
  }

  boolean hasSeveralHolders() {
    return holders.size() > 1;
  }

  boolean hasSource() {
    return source != null && awaitsSickSince.isEmpty();
  }

  boolean hasNoSource() {
    return !writing
        && ((source == null && search.isExhausted())
            || io.nanos() - awaitsSickSince.orElse(io.nanos()) > SICK_SOURCE_TIMEOUT_NANOS);
  }

  boolean isStuck() {
    return (source == null && search.isSlow()) || awaitsSickSince.isPresent();
  }

  long silentNanos() {
    return io.nanos() - heardNanos;
  }

  /** Chunks that have been asked for and are not yet written. */
  int window() {
    return requested - written;
  }

  /** {@code sending} says that the node has yet to send some of what it was asked for. */
  public void presentAt(NodeId node, boolean sending) {
    holders.add(node);
    if (source == null) {
      source = node;
      heardNanos = io.nanos();
      if (!view.isSick(node)) {
        awaitsSickSince = OptionalLong.empty();
      }
      for (int chunk : List.copyOf(unanswered.keySet())) {
        Request earlier = requireNonNull(unanswered.get(chunk));
        boolean isSameSource = earlier.source().equals(node);
        if (!isSameSource) {
          delays.record(earlier.source(), io.nanos() - earlier.atNanos(), io.nanos());
        }
        if (!(isSameSource && sending)) {
          want(node, chunk, chunk + 1);
        }
      }
    }
  }

  /** An offer names the node as a holder. That says nothing of what it has sent. */
  void offeredAt(NodeId node) {
    holders.add(node);
    if (unanswered.isEmpty()) {
      presentAt(node, false);
    }
  }

  public void absentAt(NodeId node) {
    holders.remove(node);
    if (node.equals(source)) {
      searchAgain();
    } else {
      search.absentAt(node);
    }
  }

  public void damagedAt(NodeId node) {
    if (source != null || writing) {
      return;
    }
    if (isWorthTrying(node)) {
      presentAt(node, false);
    } else {
      holders.remove(node);
      search.absentAt(node);
    }
  }

  /** Other nodes may have the part than last time. */
  void nodesChanged() {
    holders.removeIf(node -> !view.isUp(node) || view.isSick(node));
    if (source == null || !view.isUp(source) || view.isSick(source)) {
      searchAgain();
      closeWindow();
    }
  }

  /** Takes a first chunk that came with its offer. */
  void acceptUnasked(NodeId from, MemorySegment bytes) {
    requested = Math.max(requested, 1);
    accept(from, 0, bytes);
  }

  public void accept(NodeId from, int chunk, MemorySegment bytes) {
    if (chunk >= received
        && chunk < requested
        && bytes.byteSize() == io.chunking().length(part, chunk)) {
      Request request = unanswered.remove(chunk);
      if (request != null && request.source().equals(from)) {
        delays.record(from, io.nanos() - request.atNanos(), io.nanos());
        source = source == null ? from : source;
      }
      unwritten.put(chunk, bytes);
      contributors.add(from);
      awaitsSickSince = OptionalLong.empty();
      heardNanos = io.nanos();
    }
  }

  /** Takes effect once no write is under way. */
  void cancel(String reason) {
    cancellation = new IOException(reason);
  }

  /** Asks for at most {@code allowance} more chunks, and says how many. */
  int advance(int allowance) {
    if (ended) {
      return 0;
    } else if (cancellation != null) {
      if (!writing) {
        fail(cancellation);
      }
      return 0;
    }
    if (!writing && unwritten.containsKey(received)) {
      writeWhatIsInOrder();
    } else if (!writing && source == null && isWorthTrying(io.self())) {
      triedNanos.put(io.self(), io.nanos());
      write(this::mend, true);
    }
    if (source != null && unanswered.isEmpty()) {
      heardNanos = io.nanos();
    } else if (source != null && silentNanos() > SOURCE_TIMEOUT_NANOS) {
      if (view.isSick(source) && awaitsSickSince.isEmpty()) {
        awaitsSickSince = OptionalLong.of(heardNanos);
      }
      searchAgain();
    }
    if (source != null) {
      return request(source, allowance);
    }
    if (!writing) {
      search.advance();
    }
    if (silentNanos() > WINDOW_TIMEOUT_NANOS) {
      closeWindow();
    }
    return 0;
  }

  private int request(NodeId present, int allowance) {
    int left = io.chunking().count(part) - requested;
    int count = Math.min(Math.min(left, WINDOW_CHUNKS - window()), allowance);
    if (count <= 0
        || (count < Math.min(left, CHUNKS_PER_REQUEST) && window() >= CHUNKS_PER_REQUEST)) {
      return 0;
    }
    // Mending needs to know whose damaged bytes it has tried.
    source =
        sink.hasDamagedFile()
            ? present
            : delays.choose(
                present, holders.stream().filter(node -> !view.isSick(node)).toList(), io.nanos());
    want(source, requested, requested + count);
    requested += count;
    return count;
  }

  private void want(NodeId from, int first, int end) {
    io.send(from, new StorageMessage.Want(part, first, end));
    Request request = new Request(from, io.nanos());
    IntStream.range(first, end).forEach(chunk -> unanswered.put(chunk, request));
  }

  private void writeWhatIsInOrder() {
    int first = received;
    List<MemorySegment> run = new ArrayList<>();
    while (unwritten.containsKey(received)) {
      run.add(unwritten.remove(received++));
    }
    boolean last = received == io.chunking().count(part);
    boolean mayMend = last && sink.hasDamagedFile();
    if (mayMend) {
      contributors.forEach(node -> triedNanos.put(node, io.nanos()));
    }
    write(() -> append(first, run, last) || (mayMend && mend()), last);
  }

  /** Runs a disk call that says whether it has sealed the part. */
  private void write(StorageIo.DiskCall<Boolean> call, boolean last) {
    writing = true;
    io.callBlocking(
        call,
        sealed -> {
          writing = false;
          written = received;
          if (sealed) {
            ended = true;
            sink.arrived();
          } else if (last) {
            startOver();
          }
        },
        this::fail);
  }

  private boolean append(int first, List<MemorySegment> run, boolean last) throws IOException {
    for (int i = 0; i < run.size(); i++) {
      checksum.update(run.get(i).asByteBuffer());
      sink.write(io.chunking().start(first + i), run.get(i));
    }
    if (!last || (int) checksum.getValue() != part.checksum()) {
      return false;
    }
    sink.seal();
    return true;
  }

  private boolean mend() throws IOException {
    boolean mended = sink.mend();
    if (mended) {
      sink.seal();
    }
    return mended;
  }

  private boolean isWorthTrying(NodeId damaged) {
    Long tried = triedNanos.get(damaged);
    return sink.hasDamagedFile() && (tried == null || io.nanos() - tried > MEND_AGAIN_NANOS);
  }

  private void startOver() {
    contributors.forEach(node -> io.send(node, new StorageMessage.Suspect(part)));
    contributors.clear();
    holders.clear();
    checksum.reset();
    written = 0;
    received = 0;
    closeWindow();
    searchAgain();
  }

  private void searchAgain() {
    source = null;
    search = new ReplicaSearch(io, view, part, holders);
  }

  /** Lets other downloads use the room that this one cannot. */
  private void closeWindow() {
    unwritten.clear();
    unanswered.clear();
    requested = received;
  }

  private void fail(IOException cause) {
    ended = true;
    sink.failed(cause);
  }
}
