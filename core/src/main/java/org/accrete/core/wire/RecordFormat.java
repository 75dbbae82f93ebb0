package org.accrete.core.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record's components in order. It is read through its constructor, so its checks apply. */
final class RecordFormat implements ValueFormat {
  private final Constructor<?> constructor;
  private final List<Method> accessors;

  /** Resolved on first use, because a record may contain its own type. */
  private volatile @Nullable List<ValueFormat> formats;

  RecordFormat(Class<?> type) {
    accessors =
        Arrays.stream(type.getRecordComponents()).map(RecordComponent::getAccessor).toList();
    accessors.forEach(accessor -> accessor.setAccessible(true));
    try {
      constructor =
          type.getDeclaredConstructor(
              accessors.stream().map(Method::getReturnType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
    constructor.setAccessible(true);
  }

  @Override
  public void write(WireWriter out, Object value) {
    List<ValueFormat> components = formats();
    if (components.isEmpty()) {
      out.unsigned(0);
    }
    try {
      for (int i = 0; i < components.size(); i++) {
        Object component = accessors.get(i).invoke(value);
        if (component == null) {
          throw new IllegalStateException(accessors.get(i) + " is null; use an Optional");
        }
        components.get(i).write(out, component);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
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
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw new MalformedMessage("not a valid " + constructor.getName(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private List<ValueFormat> formats() {
    List<ValueFormat> resolved = formats;
    if (resolved == null) {
      resolved =
          accessors.stream().map(each -> ValueFormats.of(each.getGenericReturnType())).toList();
      formats = resolved;
    }
    return resolved;
  }
}
