package org.accrete.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Bounds what one read of an accepted connection brings. Reads are small until whoever serves the
 * connection has room for more.
 */
public final class ReadLimit extends AdaptiveRecvByteBufAllocator {
  private static final int SMALL_BYTES = 16 << 10;
  private static final int LARGE_BYTES = 256 << 10;

  private volatile int bytes = SMALL_BYTES;

  ReadLimit() {
    super(1 << 10, SMALL_BYTES, LARGE_BYTES);
  }

  /** Lets the next reads bring about so many bytes each. */
  public static void allow(Channel channel, long bytes) {
    RecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
    if (allocator instanceof ReadLimit limit) {
      limit.bytes = Math.clamp(bytes, SMALL_BYTES, LARGE_BYTES);
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Netty's own signature.
  public Handle newHandle() {
    return new Limited((ExtendedHandle) super.newHandle());
  }

  private final class Limited extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle adaptive;

    Limited(ExtendedHandle adaptive) {
      super(adaptive);
      this.adaptive = adaptive;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator buffers) {
      return buffers.ioBuffer(Math.min(adaptive.guess(), bytes));
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
      return adaptive.continueReading(maybeMoreData);
    }
  }
}
