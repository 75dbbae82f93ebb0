package org.accrete.formats.common;

import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** LZ4's blocks, through the one decoder that checks its bounds. */
public final class Lz4 {
  private Lz4() {}

  /** Expands the next {@code length} bytes, which must exactly fill a range of {@code plain}. */
  public static void expand(ByteBuffer packed, int length, byte[] plain, int from, int count) {
    int made = expandWithin(packed, length, plain, from, count);
    if (made != count) {
      throw new LZ4Exception("a block of LZ4 has " + made + " of its " + count + " bytes");
    }
  }

  /** The same, where they may fill only the start of the range. Returns how much they fill. */
  public static int expandWithin(ByteBuffer packed, int length, byte[] plain, int from, int room) {
    ByteBuffer block = packed.slice(packed.position(), length);
    packed.position(packed.position() + length);
    return LZ4Factory.safeInstance()
        .safeDecompressor()
        .decompress(block.array(), block.arrayOffset(), length, plain, from, room);
  }
}
