package org.accrete.core.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record's components in order. */
final class RecordFormat implements ValueFormat {
  private final RecordAccess access;

  /** Resolved on first use, because a record may contain its own type. */
  private volatile @Nullable List<ValueFormat> formats;

  RecordFormat(Class<?> type) {
    access = new RecordAccess(type);
  }

  @Override
  public void write(WireWriter out, Object value) {
    List<ValueFormat> components = formats();
    if (components.isEmpty()) {
      out.unsigned(0);
    }
    List<Object> values = access.components(value);
    for (int i = 0; i < components.size(); i++) {
      components.get(i).write(out, values.get(i));
    }
  }

  @Override
  public Object read(WireReader in) {
    List<ValueFormat> components = formats();
    if (components.isEmpty()) {
      in.choice(1);
    }
    Object[] arguments = new Object[components.size()];
    in.descend();
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = components.get(i).read(in);
    }
    in.ascend();
    return access.construct(arguments);
  }

  private List<ValueFormat> formats() {
    List<ValueFormat> resolved = formats;
    if (resolved == null) {
      resolved = access.componentTypes().stream().map(ValueFormats::of).toList();
      formats = resolved;
    }
    return resolved;
  }
}
