package org.accrete.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BlockingRequestReaderTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final BlockingRequestReader reader = new BlockingRequestReader(channel);

  @Test
  void aRequestWhoseClientHasGoneIsNotRead() {
    receive("DELETE /api/v1/datasets/web HTTP/1.1\r\n\r\n");
    var _ = channel.close();
    assertThrows(IOException.class, reader::request);
  }

  @Test
  void requestsCannotPileUpUnread() {
    receive("GET / HTTP/1.1\r\n\r\n".repeat(100));
    assertFalse(channel.isOpen());
  }

  private void receive(String text) {
    channel.pipeline().addLast(new HttpServerCodec(), reader);
    channel.pipeline().fireChannelRead(Unpooled.copiedBuffer(text, UTF_8));
  }
}
