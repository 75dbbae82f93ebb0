package org.accrete.server.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.server.TestPorts;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
  @Test
  void aFlippedBitAnywhereClosesTheConnectionAndDeliversNothing() throws IOException {
    SendQueue queue = new SendQueue(new HeapBudget(1 << 30));
    queue.offer(Traffic.FACTS, new byte[] {1, 2, 3});
    ByteBuf taken = queue.take(UnpooledByteBufAllocator.DEFAULT, Optional::empty, _ -> {});
    byte[] sent = ByteBufUtil.getBytes(taken);
    taken.release();

    List<byte[]> received = new ArrayList<>();
    FactStreams streams = new FactStreams(new HeapBudget(1 << 30), Duration.ofMinutes(1));
    try (Sockets sockets = new Sockets(NodeId::address, Optional.empty(), 1);
        RecordingEndpoint watcher = new RecordingEndpoint(TestPorts.next(), "", Optional.empty())) {
      for (int bit = 0; bit < sent.length * Byte.SIZE; bit++) {
        byte[] damaged = sent.clone();
        damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        EmbeddedChannel channel =
            new EmbeddedChannel(
                new FrameReader(
                    new NodeId("peer"),
                    (_, _, frame) -> received.add(frame),
                    sockets,
                    streams,
                    watcher));
        channel.writeInbound(Unpooled.wrappedBuffer(damaged));
        assertFalse(channel.isOpen(), "bit " + bit);
        assertEquals(List.of(), received, "bit " + bit);
      }
    }
  }
}
