package org.accrete.runtime.pass;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassTask;
import org.jspecify.annotations.Nullable;

/**
 * Decides which ranges a maker asks for, and of whom. For one thread at a time.
 *
 * <p>Invariant: each position of each input's range is taken exactly once. A piece is taken only if
 * it begins where the last one of its input ended, whoever sent it and whatever it answers. So any
 * request may be lost, repeated or sent to another holder. If that holder has another edition, the
 * range is taken again from its start, and the rows that come twice merge.
 *
 * <p>Sources take turns in one window. One that is late leaves the window, so it holds up nothing
 * but its own rows, and has a bounded number of requests from each maker.
 */
final class RangePull {
  private static final int WINDOW = 16;
  private static final int MOST_INPUTS_IN_A_REQUEST = 1024;
  private static final long LEAST_LATE_NANOS = 1_000_000_000;
  private static final long MOST_LATE_NANOS = 8_000_000_000L;

  /** A request is late once it has taken so many times as long as the usual one. */
  private static final int LATE_FACTOR = 4;

  private static final int ANSWERS_REMEMBERED = 32;

  /** A request is for this fraction of the most bytes, and for more if more are expected. */
  private static final int SHARES_OF_A_SHORT_REQUEST = 128;

  private static final class Source {
    final NodeId node;
    final Deque<Integer> inputs = new ArrayDeque<>();
    int unanswered;
    long restsUntilNanos;
    boolean rests;
    boolean late;

    Source(NodeId node) {
      this.node = node;
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Request(Source source, int[] inputs, long sentNanos) {}

  private final PassTask task;
  private final NodeId self;
  private final int requestRows;
  private final int requestBytes;
  private final LongSupplier requestIds;
  private final BiConsumer<NodeId, RangeMessage> sender;
  private final int[] positions;
  private final long[] editions;
  private final BitSet complete = new BitSet();

  /** For each input, how many of its holders have been passed over. */
  private final byte[] turns;

  /** For each input, the source that has it queued or has been asked for it. */
  private final @Nullable Source[] assigned;

  private final Map<NodeId, Source> byNode = new HashMap<>();
  private final List<Source> sources = new ArrayList<>();
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private PassOrder pass;
  private int completed;
  private int nextSource;
  private long usualNanos;
  private boolean hasRepeated;

  RangePull(
      PassOrder pass,
      PassTask task,
      NodeId self,
      int requestRows,
      int requestBytes,
      LongSupplier requestIds,
      BiConsumer<NodeId, RangeMessage> sender) {
    this.pass = pass;
    this.task = task;
    this.self = self;
    this.requestRows = requestRows;
    this.requestBytes = requestBytes;
    this.requestIds = requestIds;
    this.sender = sender;
    positions = new int[pass.inputs().size()];
    editions = new long[positions.length];
    turns = new byte[positions.length];
    assigned = new Source[positions.length];
    for (int input = 0; input < positions.length; input++) {
      assign(input);
    }
    // Makers that begin together must not all begin with the same source.
    nextSource = sources.isEmpty() ? 0 : task.partition() * WINDOW % sources.size();
  }

  /** Inputs whose holders have changed are asked for afresh. */
  @SuppressWarnings("ReferenceEquality") // An order is replaced whenever it changes.
  void follow(PassOrder next) {
    PassOrder before = pass;
    pass = next;
    for (int input = 0; next != before && input < positions.length; input++) {
      if (!holders(input).equals(before.inputs().get(input).holders())
          || !pass.needs(task, input)) {
        turns[input] = 0;
        assign(input);
      }
    }
  }

  boolean isComplete() {
    return completed == positions.length;
  }

  /** Inputs that are begun count too, since a few long ones may all end together. */
  double done() {
    double sum = 0;
    int needed = 0;
    for (int input = 0; input < positions.length; input++) {
      if (pass.needs(task, input)) {
        needed++;
        sum +=
            complete.get(input)
                ? 1
                : (double) positions[input] / Math.max(positions[input] + 1L, usualRows(input));
      }
    }
    return sum / Math.max(1, needed);
  }

  private long usualRows(int input) {
    return pass.inputs().get(input).part().rows() / sharers(input);
  }

  /** Among so many tasks, the input's rows are shared. */
  private int sharers(int input) {
    return pass.inputs().get(input).staysPut()
        ? 1
        : pass.partitions() * (pass.ofRuns() ? 1 : pass.slices());
  }

  /** Whether it has left one edition of a range half way, so that some rows may come twice. */
  boolean hasRepeated() {
    return hasRepeated;
  }

  /**
   * Asks every source at once, unless the answers might take more than so many bytes. Says how many
   * they may take.
   */
  long askAll(long roomBytes, long nowNanos, BiConsumer<NodeId, RangeMessage> to) {
    long bytes = sources.stream().mapToLong(this::ampleBytes).sum();
    if (bytes > roomBytes) {
      return 0;
    }
    for (Source source : sources) {
      ask(source, ampleBytes(source), nowNanos, to);
    }
    return bytes;
  }

  /** What the source has for this task seldom takes more. */
  private int ampleBytes(Source source) {
    long usual =
        source.inputs.stream()
            .mapToLong(input -> pass.inputs().get(input).part().bytes() / sharers(input))
            .sum();
    return (int) Math.min(requestBytes, 2 * usual + requestBytes / SHARES_OF_A_SHORT_REQUEST);
  }

  /** Whether it waits only for sources that are late, or for inputs that have no holder. */
  boolean isStarved() {
    return !isComplete() && requests.values().stream().allMatch(each -> each.source.late);
  }

  Set<NodeId> lateSources() {
    Set<NodeId> late = new TreeSet<>();
    for (Source source : sources) {
      if (source.late && (source.unanswered > 0 || peek(source) >= 0)) {
        late.add(source.node);
      }
    }
    return late;
  }

  /** Says whether the piece is the next of its input. If so, the caller must keep its rows. */
  boolean take(RangeMessage.Piece piece) {
    if (piece.edition() != editions[piece.input()]) {
      hasRepeated |= positions[piece.input()] > 0 && !complete.get(piece.input());
      editions[piece.input()] = piece.edition();
      positions[piece.input()] = 0;
    }
    if (complete.get(piece.input()) || piece.from() != positions[piece.input()]) {
      return false;
    }
    positions[piece.input()] = piece.to();
    if (piece.last()) {
      complete.set(piece.input());
      assigned[piece.input()] = null;
      completed++;
    }
    return true;
  }

  /** To be called once the answer's pieces have been offered to {@link #take}. */
  void answered(NodeId from, RangeMessage.Rows answer, long arrivedNanos) {
    Request request = requests.remove(answer.request());
    Source source = byNode.get(from);
    if (source == null) {
      return;
    }
    source.rests = !answer.absent().isEmpty() && answer.pieces().isEmpty();
    source.restsUntilNanos = arrivedNanos + LEAST_LATE_NANOS / 4;
    if (request != null) {
      source.late = false;
      usualNanos += (arrivedNanos - request.sentNanos - usualNanos) / ANSWERS_REMEMBERED;
      answer.absent().forEach(input -> passOver(input, source));
      giveBack(request);
    }
  }

  /**
   * Gives up on late requests, and sends as many more as the window allows.
   *
   * @param seenNanos every answer that arrived before this has been passed on
   */
  void advance(long nowNanos, long seenNanos) {
    long lateNanos = Math.clamp(LATE_FACTOR * usualNanos, LEAST_LATE_NANOS, MOST_LATE_NANOS);
    for (var each = requests.values().iterator(); each.hasNext(); ) {
      Request request = each.next();
      if (seenNanos - request.sentNanos > lateNanos) {
        each.remove();
        giveUp(request, nowNanos + lateNanos);
      }
    }
    int depth = Math.ceilDiv(2 * WINDOW, Math.max(1, sources.size()));
    int inWindow = (int) requests.values().stream().filter(each -> !each.source.late).count();
    for (int passed = 0; passed < sources.size() && inWindow < WINDOW; passed++) {
      Source source = sources.get(nextSource);
      nextSource = (nextSource + 1) % sources.size();
      source.rests &= nowNanos - source.restsUntilNanos < 0;
      if (!source.rests && source.unanswered < (source.late ? 1 : depth) && peek(source) >= 0) {
        ask(source, requestBytes, nowNanos, sender);
        inWindow += source.late ? 0 : 1;
        passed = -1;
      }
    }
  }

  /** The answer may still come, so the source is left alone for as long again. */
  private void giveUp(Request request, long restsUntilNanos) {
    Source source = request.source;
    source.late = true;
    source.rests = true;
    source.restsUntilNanos = restsUntilNanos;
    giveBack(request);
    List.copyOf(source.inputs).forEach(input -> passOver(input, source));
  }

  private void giveBack(Request request) {
    request.source.unanswered--;
    for (int at = request.inputs.length - 1; at >= 0; at--) {
      if (assigned[request.inputs[at]] == request.source) {
        request.source.inputs.addFirst(request.inputs[at]);
      }
    }
  }

  private void passOver(int input, Source source) {
    if (assigned[input] == source && holders(input).size() > 1) {
      turns[input] = (byte) ((turns[input] + 1) % holders(input).size());
      assign(input);
    }
  }

  private void assign(int input) {
    if (!complete.get(input) && !pass.needs(task, input)) {
      complete.set(input);
      completed++;
    }
    List<NodeId> holders = holders(input);
    if (complete.get(input) || holders.isEmpty()) {
      assigned[input] = null;
      return;
    }
    int first = Math.max(0, holders.indexOf(self));
    Source source =
        byNode.computeIfAbsent(holders.get((first + turns[input]) % holders.size()), this::add);
    if (assigned[input] != source) {
      assigned[input] = source;
      source.inputs.add(input);
    }
  }

  private Source add(NodeId node) {
    sources.add(new Source(node));
    return sources.getLast();
  }

  /** The next input that is still the source's to send, or -1. */
  private int peek(Source source) {
    while (!source.inputs.isEmpty() && assigned[source.inputs.getFirst()] != source) {
      source.inputs.removeFirst();
    }
    return source.inputs.isEmpty() ? -1 : source.inputs.getFirst();
  }

  private void ask(Source source, int bytes, long nowNanos, BiConsumer<NodeId, RangeMessage> to) {
    int[] inputs = new int[Math.min(source.inputs.size(), MOST_INPUTS_IN_A_REQUEST)];
    int count = 0;
    for (long rows = 0; count < inputs.length && rows < requestRows && peek(source) >= 0; ) {
      int input = source.inputs.removeFirst();
      inputs[count++] = input;
      long usualRows = usualRows(input);
      // A range that has outgrown its estimate, as a hub's does, may be of any length.
      rows +=
          positions[input] > 2 * usualRows
              ? requestRows
              : Math.max(1, usualRows - positions[input]);
    }
    int[] asked = Arrays.copyOf(inputs, count);
    long id = requestIds.getAsLong();
    requests.put(id, new Request(source, asked, nowNanos));
    source.unanswered++;
    to.accept(
        source.node,
        new RangeMessage.Want(
            task, id, asked, Arrays.stream(asked).map(input -> positions[input]).toArray(), bytes));
  }

  private List<NodeId> holders(int input) {
    return pass.inputs().get(input).holders();
  }
}
