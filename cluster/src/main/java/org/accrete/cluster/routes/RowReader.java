package org.accrete.cluster.routes;

import static org.accrete.cluster.routes.Futures.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.table.Part;
import org.accrete.base.table.TableFile;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.Network;
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.cluster.calls.Calls;
import org.accrete.control.api.Service;
import org.accrete.storage.download.Borrowed;

/**
 * Reads rows of a part where the part is. A client spreads its pages over the nodes, and each would
 * otherwise copy every part.
 */
public final class RowReader {
  /** A silent holder costs this much before the other copy is tried. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Some rows of one part. */
  record Range(Part part, int from, int count) {}

  private final Service service;
  private final NodeId self;
  private final Calls calls;

  public RowReader(Service service, NodeId self, Network network, Executor executor) {
    this.service = service;
    this.self = self;
    calls = new Calls(network, Traffic.REQUESTS, executor, (_, request) -> serve(request));
  }

  public Calls calls() {
    return calls;
  }

  RowBlock read(Range range, Symbols symbols) {
    List<NodeId> holders = service.holders(range.part());
    for (NodeId holder : holders.contains(self) ? List.<NodeId>of() : holders) {
      try {
        byte[] request = Codec.encode(Range.class, range);
        return RowBlock.decode(Calls.await(calls.call(holder, request, PATIENCE)), symbols);
      } catch (IOException _) {
        // Another holder may answer, and failing that this node fetches the part itself.
      }
    }
    return readHere(range, symbols);
  }

  private byte[] serve(byte[] request) throws IOException {
    byte[] rows = readHere(Codec.decode(Range.class, request), new Symbols()).encode();
    if (rows.length > Network.MAX_FRAME_BYTES / 2) {
      throw new IOException("the rows are too long for a frame");
    }
    return rows;
  }

  private RowBlock readHere(Range range, Symbols symbols) {
    try (Borrowed file = await(service.read(range.part()))) {
      return TableFile.open(file.bytes(), symbols).read(range.from(), range.count());
    }
  }
}
