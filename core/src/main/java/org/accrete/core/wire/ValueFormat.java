package org.accrete.core.wire;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** How the values of one type are written and read. Each takes at least one byte. */
interface ValueFormat {
  void write(WireWriter out, Object value);

  Object read(WireReader in);

  static <T> ValueFormat of(
      Class<T> type, BiConsumer<WireWriter, T> writer, Function<WireReader, T> reader) {
    return new ValueFormat() {
      @Override
      public void write(WireWriter out, Object value) {
        writer.accept(out, type.cast(value));
      }

      @Override
      public Object read(WireReader in) {
        return reader.apply(in);
      }
    };
  }
}
