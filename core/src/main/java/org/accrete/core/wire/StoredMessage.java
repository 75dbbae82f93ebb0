package org.accrete.core.wire;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A message of Protocol Buffers: a record, a sealed interface, a map's entry, or the wrapper of a
 * collection inside another.
 *
 * @param oneOf whether exactly one of the fields is present
 * @param split turns a Java value into a value for each field
 * @param assemble the reverse
 */
record StoredMessage(
    String name,
    boolean oneOf,
    List<StoredField> fields,
    List<Integer> retiredTags,
    Function<Object, List<?>> split,
    Function<List<Object>, Object> assemble)
    implements StoredType {

  StoredMessage {
    List<Integer> tags = new ArrayList<>(retiredTags);
    for (StoredField field : fields) {
      if (field.tag() < 1 || tags.contains(field.tag())) {
        throw new IllegalStateException(name + "." + field.name() + " needs an unused @Tag");
      }
      tags.add(field.tag());
    }
  }

  byte[] encode(Object value) {
    WireWriter out = new WireWriter();
    List<?> values = split.apply(value);
    for (int i = 0; i < fields.size(); i++) {
      StoredField field = fields.get(i);
      for (Object occurrence : field.toOccurrences().apply(values.get(i))) {
        out.unsigned(field.tag() << 3 | field.type().wireType());
        field.type().write(out, occurrence);
      }
    }
    return out.toBytes();
  }

  Object decode(WireReader in) {
    Map<Integer, List<Object>> found = new HashMap<>();
    while (in.hasMore()) {
      long key = in.unsigned();
      int tag = (int) (key >>> 3);
      int wireType = (int) (key & 7);
      if (retiredTags.contains(tag)) {
        skip(in, wireType);
      } else {
        found.computeIfAbsent(tag, _ -> new ArrayList<>()).add(typeOf(tag, wireType).read(in));
      }
    }
    return assemble(found);
  }

  /** The value that has these occurrences, by tag. */
  Object assemble(Map<Integer, List<Object>> found) {
    List<Object> values = new ArrayList<>(fields.size());
    for (StoredField field : fields) {
      values.add(field.fromOccurrences().apply(found.getOrDefault(field.tag(), List.of())));
    }
    return assemble.apply(values);
  }

  @Override
  public int wireType() {
    return DELIMITED;
  }

  @Override
  public void write(WireWriter out, Object value) {
    out.bytes(encode(value));
  }

  @Override
  public Object read(WireReader in) {
    return decode(in.delimited());
  }

  @Override
  public Object absent() {
    return decode(new WireReader(new byte[0], 0, 0));
  }

  @Override
  public void define(Map<String, String> definitions) {
    String lines =
        fields.stream()
            .sorted(Comparator.comparingInt(StoredField::tag))
            .map(field -> (oneOf ? "    " : "  ") + field.definition() + "\n")
            .collect(joining());
    String reserved =
        retiredTags.stream().map(tag -> "  reserved " + tag + ";\n").collect(joining());
    String body = oneOf ? "  oneof kind {\n" + lines + "  }\n" : lines;
    String definition = "message " + name + " {\n" + reserved + body + "}\n";
    String earlier = definitions.put(name, definition);
    if (earlier != null && !earlier.equals(definition)) {
      throw new IllegalStateException("two stored types are called " + name);
    }
    fields.forEach(field -> field.type().define(definitions));
  }

  StoredType typeOf(int tag, int wireType) {
    for (StoredField field : fields) {
      if (field.tag() == tag && field.type().wireType() == wireType) {
        return field.type();
      }
    }
    throw new MalformedMessage(name + " has a field " + tag + " that this build does not know");
  }

  private static void skip(WireReader in, int wireType) {
    switch (wireType) {
      case VARINT -> in.unsigned();
      case FIXED64 -> in.fixed64();
      default -> in.delimited();
    }
  }
}
