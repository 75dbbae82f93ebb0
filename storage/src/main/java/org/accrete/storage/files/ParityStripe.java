package org.accrete.storage.files;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * What lets a stripe of a file rebuild its own damaged pages: a CRC-32C of each page, then the
 * exclusive or of the even pages, and that of the odd ones. One page of each kind can be rebuilt,
 * so a run of bad bytes that is no longer than a page is survived wherever it lies.
 */
final class ParityStripe {
  static final int PAGE_BYTES = 4096;
  static final int STRIPE_BYTES = 64 * PAGE_BYTES;

  private static final int PARITY_PAGES = 2;

  private ParityStripe() {}

  /** The size of what {@link #encode} makes of so many bytes. */
  static int encodedBytes(int length) {
    return pages(length) * Integer.BYTES + Math.min(length, PARITY_PAGES * PAGE_BYTES);
  }

  static byte[] encode(byte[] stripe, int length) {
    byte[] encoded = new byte[encodedBytes(length)];
    ByteBuffer checksums = ByteBuffer.wrap(encoded);
    long[][] sums = new long[Math.min(PARITY_PAGES, length / PAGE_BYTES)][PAGE_BYTES / Long.BYTES];
    long[] words = new long[PAGE_BYTES / Long.BYTES];
    LongBuffer wholePages = wordsOf(stripe, 0);
    for (int page = 0; page < pages(length); page++) {
      checksums.putInt(checksum(stripe, length, page));
      if (size(length, page) == PAGE_BYTES) {
        wholePages.get(words);
        xor(words, sums[page % PARITY_PAGES]);
      }
    }
    for (int kind = 0; kind < sums.length; kind++) {
      wordsOf(encoded, parityStart(length, kind)).put(sums[kind]);
    }
    int last = length / PAGE_BYTES;
    xor(stripe, last * PAGE_BYTES, encoded, parityStart(length, last), length % PAGE_BYTES);
    return encoded;
  }

  private static LongBuffer wordsOf(byte[] bytes, int start) {
    return ByteBuffer.wrap(bytes).position(start).order(ByteOrder.nativeOrder()).asLongBuffer();
  }

  /**
   * Replaces each bad page of {@code stripe} by the other copy's, or else rebuilds it. A page for
   * which neither works stays as it is. All three arguments may be damaged.
   */
  static void mend(byte[] stripe, byte[] other, byte[] encoded) {
    int length = stripe.length;
    for (int page = 0; page < pages(length); page++) {
      if (!isSound(stripe, page, encoded) && isSound(other, page, encoded)) {
        System.arraycopy(other, page * PAGE_BYTES, stripe, page * PAGE_BYTES, size(length, page));
      }
    }
    for (int kind = 0; kind < PARITY_PAGES; kind++) {
      List<Integer> group =
          IntStream.iterate(kind, page -> page < pages(length), page -> page + PARITY_PAGES)
              .boxed()
              .toList();
      List<Integer> bad = group.stream().filter(page -> !isSound(stripe, page, encoded)).toList();
      if (bad.size() == 1) {
        rebuild(stripe, bad.getFirst(), group, encoded);
      }
    }
  }

  private static void rebuild(byte[] stripe, int lost, List<Integer> group, byte[] encoded) {
    int size = size(stripe.length, lost);
    int start = parityStart(stripe.length, lost);
    byte[] rebuilt = Arrays.copyOfRange(encoded, start, start + size);
    for (int page : group) {
      if (page != lost) {
        xor(stripe, page * PAGE_BYTES, rebuilt, 0, Math.min(size, size(stripe.length, page)));
      }
    }
    if (checksum(rebuilt, size, 0) == storedChecksum(encoded, lost)) {
      System.arraycopy(rebuilt, 0, stripe, lost * PAGE_BYTES, size);
    }
  }

  private static boolean isSound(byte[] stripe, int page, byte[] encoded) {
    return checksum(stripe, stripe.length, page) == storedChecksum(encoded, page);
  }

  private static int storedChecksum(byte[] encoded, int page) {
    return ByteBuffer.wrap(encoded).getInt(page * Integer.BYTES);
  }

  private static int checksum(byte[] stripe, int length, int page) {
    CRC32C crc = new CRC32C();
    crc.update(stripe, page * PAGE_BYTES, size(length, page));
    return (int) crc.getValue();
  }

  /** The compiler vectorises only so plain a loop. */
  private static void xor(long[] from, long[] into) {
    for (int at = 0; at < into.length; at++) {
      into[at] ^= from[at];
    }
  }

  private static void xor(byte[] from, int fromStart, byte[] into, int intoStart, int count) {
    for (int at = 0; at < count; at++) {
      into[intoStart + at] ^= from[fromStart + at];
    }
  }

  private static int parityStart(int length, int page) {
    return pages(length) * Integer.BYTES + page % PARITY_PAGES * PAGE_BYTES;
  }

  private static int pages(int length) {
    return Math.ceilDiv(length, PAGE_BYTES);
  }

  private static int size(int length, int page) {
    return Math.min(PAGE_BYTES, length - page * PAGE_BYTES);
  }
}
