package org.accrete.base.wire;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** How the values of one type are written and read. Each takes at least one byte. */
interface Format {
  void write(Output out, Object value);

  Object read(Input in);

  static <T> Format of(Class<T> type, BiConsumer<Output, T> writer, Function<Input, T> reader) {
    return new Format() {
      @Override
      public void write(Output out, Object value) {
        writer.accept(out, type.cast(value));
      }

      @Override
      public Object read(Input in) {
        return reader.apply(in);
      }
    };
  }
}
