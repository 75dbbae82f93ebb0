package org.accrete.core.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Takes records of one class apart, and makes them through their constructor and its checks. */
final class RecordAccess {
  private final Constructor<?> constructor;
  private final List<Method> accessors;

  RecordAccess(Class<?> type) {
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

  List<Type> componentTypes() {
    return accessors.stream().map(Method::getGenericReturnType).toList();
  }

  List<Object> components(Object record) {
    List<Object> components = new ArrayList<>(accessors.size());
    try {
      for (Method accessor : accessors) {
        Object component = accessor.invoke(record);
        if (component == null) {
          throw new IllegalStateException(accessor + " is null; use an Optional");
        }
        components.add(component);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
    return components;
  }

  Object construct(Object[] components) {
    try {
      return constructor.newInstance(components);
    } catch (InvocationTargetException e) {
      throw new MalformedMessage("not a valid " + constructor.getName(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
