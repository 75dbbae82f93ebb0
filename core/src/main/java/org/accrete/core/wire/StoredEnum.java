package org.accrete.core.wire;

import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** An enum, stored as its constants' {@link Tag}s. */
final class StoredEnum implements StoredType {
  private final String name;
  private final Map<Long, Object> constants = new TreeMap<>();
  private final Map<Object, Integer> tags = new HashMap<>();

  StoredEnum(Class<?> type) {
    name = StoredTypes.nameOf(type);
    for (Object constant : type.getEnumConstants()) {
      Field field = fieldOf((Enum<?>) constant);
      int tag = StoredTypes.tagOf(field, name + "." + field.getName()).value();
      if (tag < 1 || constants.put((long) tag, constant) != null) {
        throw new IllegalStateException(name + "." + field.getName() + " needs an unused @Tag");
      }
      tags.put(constant, tag);
    }
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public int wireType() {
    return VARINT;
  }

  @Override
  public void write(WireWriter out, Object value) {
    out.unsigned(Objects.requireNonNull(tags.get(value)));
  }

  @Override
  public Object read(WireReader in) {
    long tag = in.unsigned();
    Object constant = constants.get(tag);
    if (constant == null) {
      throw new MalformedMessage(name + " has a value " + tag + " that this build does not know");
    }
    return constant;
  }

  @Override
  public Object absent() {
    throw new MalformedMessage("a " + name + " is missing");
  }

  @Override
  public void define(Map<String, String> definitions) {
    StringBuilder text = new StringBuilder("enum %s {\n  %<s_UNSPECIFIED = 0;\n".formatted(name));
    constants.forEach((tag, constant) ->
        text.append("  %s_%s = %d;\n".formatted(name, ((Enum<?>) constant).name(), tag)));
    definitions.put(name, text + "}\n");
  }

  private static Field fieldOf(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
  }
}
