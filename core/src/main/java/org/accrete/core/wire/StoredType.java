package org.accrete.core.wire;

import java.util.Map;

/** A type of Protocol Buffers, and the Java values that it stands for. */
interface StoredType {
  // The wire types, which are the low three bits of a field's key.
  int VARINT = 0;
  int FIXED64 = 1;
  int DELIMITED = 2;

  /** As a {@code .proto} file writes it. */
  String name();

  int wireType();

  void write(WireWriter out, Object value);

  Object read(WireReader in);

  /** The value of a field that the bytes lack. */
  Object absent();

  /** Adds the definitions of this type and of those that it uses. */
  default void define(Map<String, String> definitions) {}
}
