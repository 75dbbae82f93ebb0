package org.accrete.storage.files;

import static org.accrete.storage.files.ParityStripe.PAGE_BYTES;
import static org.accrete.storage.files.ParityStripe.STRIPE_BYTES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Random;
import org.accrete.core.table.BlockMender;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParityFileTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 4095, 4096, 4097, 8193, 12_291, STRIPE_BYTES, 2 * STRIPE_BYTES + 5})
  void anyRunOfBadBytesThatIsNoLongerThanAPageIsRebuilt(int length) throws IOException {
    byte[] file = noise(length);
    byte[] parity = parityOf(file);
    assertTrue(ParityFile.isSound(part(file), copy(parity)::read));
    for (int start = length - 1; start >= 0; start -= 1 + random.nextInt(PAGE_BYTES)) {
      byte[] damaged = file.clone();
      System.arraycopy(noise(PAGE_BYTES), 0, damaged, start, Math.min(PAGE_BYTES, length - start));
      byte[] mended = new byte[length];
      ParityFile.mend(part(file), copy(mended), copy(damaged), copy(parity), output(mended));
      assertArrayEquals(file, mended, "from " + start);
    }
  }

  @Test
  void damagedParitySpoilsNoPage() throws IOException {
    byte[] file = noise(5 * PAGE_BYTES);
    byte[] parity = parityOf(file);
    parity[0] ^= 1;
    parity[100] ^= 1;
    assertFalse(ParityFile.isSound(part(file), copy(parity)::read));
    byte[] mended = file.clone();
    ParityFile.mend(
        part(file), copy(mended), copy(noise(file.length)), copy(parity), output(mended));
    assertArrayEquals(file, mended);
  }

  @Test
  void theParityOfADamagedFileIsNeverSound() throws IOException {
    Part part = part(noise(100));
    byte[] parity = new byte[(int) ParityFile.bytes(part)];
    assertFalse(ParityFile.write(part, copy(noise(100))::read, output(parity)));
    assertFalse(ParityFile.isSound(part, copy(parity)::read));
  }

  private static byte[] parityOf(byte[] file) throws IOException {
    byte[] parity = new byte[(int) ParityFile.bytes(part(file))];
    assertTrue(ParityFile.write(part(file), copy(file)::read, output(parity)));
    return parity;
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static BlockMender.Copy copy(byte[] bytes) {
    return (at, into) -> into.copyFrom(MemorySegment.ofArray(bytes).asSlice(at, into.byteSize()));
  }

  private static BlockMender.Output output(byte[] bytes) {
    return (at, some) -> MemorySegment.ofArray(bytes).asSlice(at).copyFrom(some);
  }

  private static Part part(byte[] file) {
    return new Part(1, 0, 0, 1, file.length, Checksums.of(MemorySegment.ofArray(file)));
  }
}
