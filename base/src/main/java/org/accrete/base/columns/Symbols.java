package org.accrete.base.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A dictionary that lets symbols travel through primitive columns. Safe for any thread.
 *
 * <p>An id means nothing outside its dictionary: whatever leaves the node or reaches a disk carries
 * the bytes. The id's high half is a hash of the bytes, so that routing needs no look-up; its low
 * half is a serial number, so that a hash is never taken for an identity.
 */
public final class Symbols {
  static final long CONTENT_BITS = 0xFFFFFFFF00000000L;
  private static final int ENTRY_OVERHEAD_BYTES = 144;

  private final ConcurrentHashMap<ByteBuffer, Long> ids = new ConcurrentHashMap<>();
  private volatile byte[][] contents = new byte[16][];
  private int size;
  private long heapBytes;

  /** Returns the id of these bytes, which the caller must not change afterwards. */
  public long intern(byte[] bytes) {
    ByteBuffer key = ByteBuffer.wrap(bytes);
    Long known = ids.get(key);
    return known != null ? known : ids.computeIfAbsent(key, _ -> add(bytes));
  }

  public long intern(String text) {
    return intern(text.getBytes(UTF_8));
  }

  public byte[] bytes(long id) {
    return contents[(int) id];
  }

  public String text(long id) {
    return new String(bytes(id), UTF_8);
  }

  /** Orders two symbols by their bytes. */
  public int compare(long left, long right) {
    return Arrays.compareUnsigned(bytes(left), bytes(right));
  }

  /** Roughly how much heap the dictionary holds. */
  public synchronized long heapBytes() {
    return heapBytes;
  }

  private synchronized long add(byte[] bytes) {
    byte[][] grown = size < contents.length ? contents : Arrays.copyOf(contents, size * 2);
    grown[size] = bytes;
    contents = grown;
    heapBytes += bytes.length + ENTRY_OVERHEAD_BYTES;
    return (Hashing.bytes(bytes) & CONTENT_BITS) | size++;
  }
}
