package org.accrete.core.wire;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;

/**
 * Measures what a value that {@link Codec} can encode takes on the heap once it has been decoded,
 * which is no less than about its encoded size. It visits every field, so none can be forgotten,
 * and an object that is referred to twice counts twice.
 */
public final class Footprint {
  private static final int OBJECT_BYTES = 16;
  private static final int STRING_BYTES = 40;
  private static final int FIELD_BYTES = 8;
  private static final int LONGEST_ESCAPE_BYTES = 6;

  private static final ClassValue<RecordAccess> RECORDS =
      new ClassValue<>() {
        @Override
        protected RecordAccess computeValue(Class<?> type) {
          return new RecordAccess(type);
        }
      };

  private final long limit;
  private long bytes;

  private Footprint(long limit) {
    this.limit = limit;
  }

  public static long of(Object value) {
    return upTo(Long.MAX_VALUE, value);
  }

  /** Stops counting once past the limit, so that it takes time only in proportion to that. */
  public static long upTo(long limit, Object value) {
    Footprint footprint = new Footprint(limit);
    footprint.add(value);
    return footprint.bytes;
  }

  private void add(Object value) {
    switch (value) {
      case String text -> bytes += STRING_BYTES + bytesOf(text);
      case byte[] array -> bytes += OBJECT_BYTES + array.length;
      case Object[] array -> addAll(Arrays.asList(array));
      case Collection<?> elements -> addAll(elements);
      case Optional<?> optional -> optional.ifPresent(this::add);
      case Map<?, ?> map -> {
        bytes += (long) map.size() * 2 * OBJECT_BYTES;
        addAll(map.keySet());
        addAll(map.values());
      }
      case Record record -> addAll(RECORDS.get(record.getClass()).components(record));
      default ->
          bytes +=
              value.getClass().isArray()
                  ? OBJECT_BYTES + (long) FIELD_BYTES * Array.getLength(value)
                  : 0;
    }
  }

  private void addAll(Collection<?> values) {
    bytes += OBJECT_BYTES + (long) FIELD_BYTES * values.size();
    for (Iterator<?> each = values.iterator(); each.hasNext() && bytes <= limit; ) {
      add(each.next());
    }
  }

  /**
   * One character beyond Latin-1 has the whole string held as UTF-16. A reply holds it as JSON, in
   * which some characters are escaped.
   */
  private static long bytesOf(String text) {
    long utf8 = text.length();
    boolean isWide = false;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next >= 0x80) {
        utf8 += next < 0x800 ? 1 : 2;
        isWide |= next > 0xFF;
      } else if (next == '"' || next == '\\' || next == '\n' || next == '\t') {
        utf8++;
      } else if (next < ' ') {
        utf8 += LONGEST_ESCAPE_BYTES - 1;
      }
    }
    return isWide ? Math.max(utf8, 2L * text.length()) : utf8;
  }
}
