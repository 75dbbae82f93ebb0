package org.accrete.core.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.accrete.core.columns.Type;
import org.junit.jupiter.api.Test;

class CodecTest {
  sealed interface Tree {}

  record Wrapped(Tree inner) implements Tree {}

  record Nothing() implements Tree {}

  record Leaf(long number, double real, boolean flag, String text, Type type) implements Tree {
    Leaf {
      if (text.isEmpty()) {
        throw new IllegalStateException("a leaf has a text");
      }
    }
  }

  record Branch(List<Tree> children, Set<Integer> set, Map<String, Optional<Tree>> named)
      implements Tree {}

  @SuppressWarnings("ArrayRecordComponent")
  record Columns(byte[] bytes, long[][] longs, int[] ints) {}

  private static final Branch SAMPLE =
      new Branch(
          List.of(new Nothing(), new Leaf(Long.MIN_VALUE, -0.0, true, "Ωm", Type.FLOAT)),
          new LinkedHashSet<>(List.of(40, -3, 7)),
          Map.of("only", Optional.of(new Wrapped(new Nothing()))));

  @Test
  void valuesComeBackEqualAndInOrder() {
    Branch back = (Branch) Codec.decode(Tree.class, Codec.encode(Tree.class, SAMPLE));
    assertEquals(SAMPLE, back);
    assertEquals(List.of(40, -3, 7), List.copyOf(back.set()));
  }

  @Test
  void arraysComeBack() {
    Columns sent = new Columns(new byte[] {1, -1}, new long[][] {{}, {-1, 5}}, new int[] {-9});
    Columns back = Codec.decode(Columns.class, Codec.encode(Columns.class, sent));
    assertArrayEquals(sent.bytes(), back.bytes());
    assertArrayEquals(sent.longs(), back.longs());
    assertArrayEquals(sent.ints(), back.ints());
  }

  @Test
  void everyOtherLengthIsRefused() {
    byte[] bytes = Codec.encode(Tree.class, SAMPLE);
    for (int length = 0; length < bytes.length + 3; length++) {
      byte[] resized = Arrays.copyOf(bytes, length);
      if (length != bytes.length) {
        assertThrows(MalformedMessage.class, () -> Codec.decode(Tree.class, resized));
      }
    }
  }

  @Test
  void endlessNestingIsRefused() {
    assertThrows(MalformedMessage.class, () -> Codec.decode(Tree.class, new byte[1 << 20]));
  }

  @Test
  void garbageRaisesOnlyOneKindOfException() {
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] bytes = Codec.encode(Tree.class, SAMPLE);
      for (int flips = 1 + random.nextInt(4); flips > 0; flips--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        Codec.decode(Tree.class, bytes);
      } catch (MalformedMessage expected) {
        refused++;
      }
    }
    assertTrue(refused > 0);
  }
}
