package org.accrete.formats.parquet;

import java.nio.ByteBuffer;

/**
 * Room for one page's bytes, as they are stored and once they are decompressed. Used again for the
 * next page, it is still in the processor's cache, and need not be cleared or collected.
 */
final class PageBuffers {
  private byte[] packed = {};
  private byte[] plain = {};

  /** Its array may be longer, and hold an earlier page's bytes. */
  ByteBuffer packed(int bytes) {
    packed = packed.length < bytes ? new byte[bytes] : packed;
    return ByteBuffer.wrap(packed, 0, bytes);
  }

  /** Likewise. */
  ByteBuffer plain(int bytes) {
    plain = plain.length < bytes ? new byte[bytes] : plain;
    return ByteBuffer.wrap(plain, 0, bytes);
  }
}
