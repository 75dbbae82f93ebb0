package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.Reservation;
import org.accrete.core.storage.PartLease;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;
import org.accrete.core.wire.Codec;
import org.accrete.server.rpc.HedgedRpc;
import org.accrete.server.rpc.RpcChannel;

/**
 * Reads rows of a part where the part is. A client spreads its pages over the nodes, and each would
 * otherwise copy every part.
 */
public final class PartRowReader {
  /** If no holder has answered by then, this node fetches the part. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** After this, and some more for each value, the next holder is asked too. */
  private static final Duration PATIENCE = Duration.ofMillis(150);

  private static final long PATIENCE_NANOS_PER_VALUE = 4_000;

  /** The most text that one row may hold, unless the caller makes room for more. */
  private static final int MOST_ROW_BYTES = 8 << 20;

  /** The rows, the buffer in which they are encoded, and the reply's frame. */
  private static final int COPIES_TO_SERVE = 4;

  /** Some rows of one group: as many as hold {@code textBytes} of symbols, and at least one. */
  record Range(PartGroup group, long from, int count, int columns, long textBytes) {}

  private final ClusterService service;
  private final HeapBudget heap;
  private final NodeId self;
  private final RpcChannel rpc;
  private final HedgedRpc hedged;

  public PartRowReader(
      ClusterService service, HeapBudget heap, NodeId self, Network network, Executor executor) {
    this.service = service;
    this.heap = heap;
    this.self = self;
    rpc = new RpcChannel(network, Traffic.REQUESTS, executor, (_, request) -> serve(request));
    hedged = new HedgedRpc(rpc, TIMEOUT);
  }

  public RpcChannel rpc() {
    return rpc;
  }

  RowBlock read(Range range) {
    return tryRead(range).orElseThrow(PartRowReader::tooWide);
  }

  RowBlock read(AnswerFile.Slice slice) {
    AnswerFile.Extent extent = slice.extent();
    return extent.decode(
        read(new Range(PartGroup.of(slice.part()), extent.firstRow(), extent.rows(), 1, 0)));
  }

  /** Reads rows of any width. Before it tries for a wider row, it asks for so much heap. */
  RowBlock readWhole(Range range, LongConsumer reserve) {
    Optional<RowBlock> rows = tryRead(range);
    for (long rowBytes = MOST_ROW_BYTES; rows.isEmpty(); ) {
      rowBytes += rowBytes / 4;
      reserve.accept(COPIES_TO_SERVE * rowBytes);
      rows = readHere(range, rowBytes);
    }
    return rows.get();
  }

  /** Empty if the first row is too wide. */
  private Optional<RowBlock> tryRead(Range range) {
    List<NodeId> holders = service.holders(range.group().parts().getFirst());
    if (!holders.contains(self)) {
      Duration patience =
          PATIENCE.plusNanos(PATIENCE_NANOS_PER_VALUE * range.count() * range.columns());
      try {
        byte[] rows = hedged.call(holders, Codec.encode(Range.class, range), patience);
        return Optional.of(RowBlock.decode(rows, new SymbolDictionary()));
      } catch (IOException _) {
        // This node fetches the part itself.
      }
    }
    return readHere(range, MOST_ROW_BYTES);
  }

  /**
   * With no room it fails at once: to wait would be to hold up a request that has room elsewhere.
   */
  private byte[] serve(byte[] request) throws IOException {
    Range range = Codec.decode(Range.class, request);
    try (Reservation room = heap.lease()) {
      room.grow((long) COPIES_TO_SERVE * range.count() * range.columns() * Long.BYTES);
      RowBlock rows = readHere(range, MOST_ROW_BYTES).orElseThrow(PartRowReader::tooWide);
      room.grow(COPIES_TO_SERVE * rows.textBytes());
      return rows.encode();
    }
  }

  private Optional<RowBlock> readHere(Range range, long rowBytes) {
    try {
      return readCopy(range, rowBytes);
    } catch (CorruptBlock | InternalError _) {
      // The latter is how the JVM reports a mapped page that cannot be read.
      range.group().parts().forEach(service::suspect);
      range.group().removed().forEach(service::suspect);
      return readCopy(range, rowBytes);
    }
  }

  private Optional<RowBlock> readCopy(Range range, long rowBytes) {
    Map<Part, PartLease> leases = new HashMap<>();
    Function<Part, PartLease> lease =
        part -> leases.computeIfAbsent(part, _ -> await(service.read(part)));
    try {
      for (int count = range.count(); count > 0; count = count == 1 ? 0 : Math.ceilDiv(count, 8)) {
        SymbolDictionary symbols =
            boundedDictionary(2 * (count == 1 ? rowBytes : range.textBytes()));
        try {
          return Optional.of(
                  range
                      .group()
                      .read(
                          part -> TableFile.open(part, lease.apply(part).bytes(), symbols),
                          range.from(),
                          count))
              .filter(rows -> rows.rows() == 0 || textBytes(rows, 0) <= rowBytes)
              .map(rows -> fitting(rows, range.textBytes()));
        } catch (LimitExceeded _) {
          // Fewer rows may fit.
        }
      }
    } finally {
      leases.values().forEach(PartLease::close);
    }
    return Optional.empty();
  }

  private static SymbolDictionary boundedDictionary(long bytes) {
    AtomicLong left = new AtomicLong(bytes);
    return new SymbolDictionary(more -> {
      if (left.addAndGet(-more) < 0) {
        throw new LimitExceeded("these rows hold too much text");
      }
    });
  }

  private static RowBlock fitting(RowBlock block, long textBytes) {
    if (block.textBytes() <= textBytes) {
      return block;
    }
    int rows = 0;
    long bytes = textBytes(block, 0);

    do {
      bytes += ++rows < block.rows() ? textBytes(block, rows) : 0;
    } while (rows < block.rows() && bytes <= textBytes);
    return new RowBlock(block.types(), block.columns(), rows, block.symbols());
  }

  private static long textBytes(RowBlock block, int row) {
    return IntStream.range(0, block.types().size())
        .filter(column -> block.types().get(column) == Type.SYMBOL)
        .mapToLong(column -> block.symbols().length(block.columns()[column][row]))
        .sum();
  }

  private static Refusal tooWide() {
    return Refusal.failed(
        "a row of more than "
            + (MOST_ROW_BYTES >> 20)
            + " MiB cannot be fetched; output less of it");
  }
}
