package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.accrete.control.api.ClusterService;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;
import org.accrete.core.wire.Codec;
import org.accrete.server.rpc.RpcChannel;
import org.accrete.storage.download.PartLease;

/**
 * Reads rows of a part where the part is. A client spreads its pages over the nodes, and each would
 * otherwise copy every part.
 */
public final class PartRowReader {
  /** A silent holder costs this much before the other copy is tried. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Some rows of one part. */
  record Range(Part part, int from, int count) {}

  private final ClusterService service;
  private final NodeId self;
  private final RpcChannel rpc;

  public PartRowReader(ClusterService service, NodeId self, Network network, Executor executor) {
    this.service = service;
    this.self = self;
    rpc = new RpcChannel(network, Traffic.REQUESTS, executor, (_, request) -> serve(request));
  }

  public RpcChannel rpc() {
    return rpc;
  }

  RowBlock read(Range range, SymbolDictionary symbols) {
    List<NodeId> holders = service.holders(range.part());
    for (NodeId holder : holders.contains(self) ? List.<NodeId>of() : holders) {
      try {
        byte[] request = Codec.encode(Range.class, range);
        return RowBlock.decode(RpcChannel.await(rpc.call(holder, request, TIMEOUT)), symbols);
      } catch (IOException _) {
        // Another holder may answer, and failing that this node fetches the part itself.
      }
    }
    return readHere(range, symbols);
  }

  private byte[] serve(byte[] request) throws IOException {
    byte[] rows = readHere(Codec.decode(Range.class, request), new SymbolDictionary()).encode();
    if (rows.length > Network.MAX_FRAME_BYTES / 2) {
      throw new IOException("the rows are too long for a frame");
    }
    return rows;
  }

  private RowBlock readHere(Range range, SymbolDictionary symbols) {
    try {
      return readCopy(range, symbols);
    } catch (CorruptBlock _) {
      service.suspect(range.part());
      return readCopy(range, symbols);
    }
  }

  private RowBlock readCopy(Range range, SymbolDictionary symbols) {
    try (PartLease file = await(service.read(range.part()))) {
      return TableFile.open(range.part(), file.bytes(), symbols).read(range.from(), range.count());
    }
  }
}
