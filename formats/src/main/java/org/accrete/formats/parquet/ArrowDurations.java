package org.accrete.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.FileMetaData;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Parquet has no durations. Arrow writes them as plain integers, and keeps their units in a schema
 * in the footer: a FlatBuffer, laid out by Arrow's Message.fbs and Schema.fbs.
 */
record ArrowDurations(ByteBuffer bytes) {
  private static final List<String> UNITS = List.of("seconds", "millis", "micros", "nanos");
  private static final int DEFAULT_UNIT = 1;
  private static final int DURATION = 18;
  private static final int MESSAGE_HEADER = 2;
  private static final int SCHEMA_FIELDS = 1;
  private static final int FIELD_NAME = 0;
  private static final int FIELD_KIND = 2;
  private static final int FIELD_TYPE = 3;

  /** The unit of each column of durations. A schema that cannot be read says nothing. */
  static Map<String, String> unitsIn(FileMetaData footer) {
    try {
      byte[] schema =
          Base64.getDecoder().decode(footer.keyValueMetadata().getOrDefault("ARROW:schema", ""));
      return new ArrowDurations(ByteBuffer.wrap(schema).order(ByteOrder.LITTLE_ENDIAN)).units();
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return Map.of();
    }
  }

  private Map<String, String> units() {
    // The message's length comes first, after a mark in all but old files.
    int message = follow(bytes.getInt(0) == -1 ? 8 : 4);
    int fields = follow(member(follow(member(message, MESSAGE_HEADER)), SCHEMA_FIELDS));
    Map<String, String> units = new HashMap<>();
    for (int index = 1; index <= bytes.getInt(fields); index++) {
      int field = follow(fields + index * Integer.BYTES);
      if (bytes.get(member(field, FIELD_KIND)) == DURATION) {
        int name = follow(member(field, FIELD_NAME));
        int unit = member(follow(member(field, FIELD_TYPE)), 0);
        units.put(
            new String(bytes.array(), name + Integer.BYTES, bytes.getInt(name), UTF_8),
            UNITS.get(unit < 0 ? DEFAULT_UNIT : bytes.getShort(unit)));
      }
    }
    return units;
  }

  /** Where a table keeps one of its members, or -1 if that has its default. */
  private int member(int table, int number) {
    int offsets = table - bytes.getInt(table);
    int entry = (2 + number) * Short.BYTES;
    int offset = entry < bytes.getChar(offsets) ? bytes.getChar(offsets + entry) : 0;
    return offset == 0 ? -1 : table + offset;
  }

  private int follow(int reference) {
    return reference + bytes.getInt(reference);
  }
}
