package org.accrete.core.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StoredCodecTest {
  enum Colour {
    @Tag(2)
    RED,
    @Tag(1)
    GREEN
  }

  sealed interface Shape {}

  @Tag(2)
  record Dot() implements Shape {}

  @Tag(1)
  record Circle(@Tag(1) double radius) implements Shape {}

  record Drawing(
      @Tag(1) Colour colour,
      @Tag(2) List<Shape> shapes,
      @Tag(3) Map<String, List<Long>> layers,
      @Tag(4) Optional<Integer> page,
      @Tag(5) Set<Boolean> flags) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Packed(@Tag(1) long[] values) {}

  record Before(@Tag(1) long id, @Tag(2) String name) {}

  record RenamedAndReordered(@Tag(2) String title, @Tag(1) long number) {}

  record Extended(
      @Tag(3) Before parent, @Tag(1) long id, @Tag(2) String name, @Tag(4) List<Long> more) {}

  @RetiredTags(2)
  record Reduced(@Tag(1) long id) {}

  record OneBuild(@Tag(value = 1, buildSpecific = true) Optional<Long> plan) {}

  record AnotherBuild(@Tag(value = 1, buildSpecific = true) Map<String, Before> plan) {}

  record Untagged(long id) {}

  record TaggedTwice(@Tag(1) long id, @Tag(1) long other) {}

  private static final byte[] BEFORE = StoredCodec.encode(Before.class, new Before(-75, "ab"));

  @Test
  void theBytesAreThoseOfProtocolBuffers() {
    assertEquals("08950112026162", HexFormat.of().formatHex(BEFORE));
    byte[] packed = StoredCodec.encode(Packed.class, new Packed(new long[] {1, -1, 64}));
    assertEquals("0a0402018001", HexFormat.of().formatHex(packed));
    assertArrayEquals(new long[] {1, -1, 64}, StoredCodec.decode(Packed.class, packed).values());
  }

  @Test
  void everyKindOfFieldComesBack() {
    Drawing drawing =
        new Drawing(
            Colour.RED,
            List.of(new Circle(-0.1), new Dot()),
            Map.of("", List.of(), "top", List.of(Long.MIN_VALUE, 0L)),
            Optional.of(0),
            Set.of(false));
    assertEquals(
        drawing, StoredCodec.decode(Drawing.class, StoredCodec.encode(Drawing.class, drawing)));
  }

  @Test
  void namesAndOrderDoNotMatter() {
    assertEquals(
        new RenamedAndReordered("ab", -75), StoredCodec.decode(RenamedAndReordered.class, BEFORE));
  }

  @Test
  void addedFieldsReadAsEmptyAndRetiredOnesAreSkipped() {
    assertEquals(
        new Extended(new Before(0, ""), -75, "ab", List.of()),
        StoredCodec.decode(Extended.class, BEFORE));
    assertEquals(new Reduced(-75), StoredCodec.decode(Reduced.class, BEFORE));
  }

  @Test
  void aFieldOfALaterSchemaIsRefused() {
    byte[] later =
        StoredCodec.encode(Extended.class, new Extended(new Before(1, ""), 2, "", List.of()));
    assertThrows(MalformedMessage.class, () -> StoredCodec.decode(Before.class, later));
  }

  @Test
  void whatOnlyOneBuildUnderstandsDoesNotStopAnother() {
    OneBuild plan = new OneBuild(Optional.of(1000L));
    byte[] bytes = StoredCodec.encode(OneBuild.class, plan);
    assertEquals(plan, StoredCodec.decode(OneBuild.class, bytes));
    assertEquals(new AnotherBuild(Map.of()), StoredCodec.decode(AnotherBuild.class, bytes));
  }

  @Test
  void everyComponentNeedsATagOfItsOwn() {
    assertThrows(IllegalStateException.class, () -> StoredCodec.schema(Untagged.class));
    assertThrows(IllegalStateException.class, () -> StoredCodec.schema(TaggedTwice.class));
  }
}
