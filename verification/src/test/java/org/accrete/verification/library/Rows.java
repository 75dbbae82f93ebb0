package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.accrete.base.columns.Symbols;
import org.accrete.language.Compiler;
import org.accrete.language.program.Program;
import org.accrete.verification.reference.Value;

/** Some relations' rows: what a program is given, or what it answers. */
record Rows(Map<String, Set<List<Value>>> relations) {
  private static final Pattern FACT = Pattern.compile("(\\w+)\\([^)]*\\)");

  Rows() {
    this(new TreeMap<>());
  }

  /** Reads the facts in a text, except those of relations that the program does not declare. */
  static Rows parse(Program program, String text) {
    Rows rows = new Rows();
    Symbols symbols = new Symbols();
    FACT.matcher(text.replaceAll("//.*", ""))
        .results()
        .filter(found -> program.find(found.group(1)).isPresent())
        .map(found -> Compiler.fact(program, found.group()))
        .forEach(fact ->
            rows.of(fact.relation())
                .add(
                    fact.values().stream()
                        .map(value -> Value.decode(value.type(), value.bits(symbols), symbols))
                        .toList()));
    return rows;
  }

  Set<List<Value>> of(String relation) {
    return relations.computeIfAbsent(relation, _ -> new LinkedHashSet<>());
  }

  /** Adds a row of longs, doubles and strings. */
  void add(String relation, Object... values) {
    of(relation).add(Arrays.stream(values).map(Rows::value).toList());
  }

  /** Fails with a few of the rows that differ, as a relation may have thousands. */
  void assertSame(String relation, Rows actual) {
    assertEquals(
        List.of(), someNotIn(actual.of(relation), of(relation)), "missing from " + relation);
    assertEquals(List.of(), someNotIn(of(relation), actual.of(relation)), "wrongly in " + relation);
  }

  private static List<List<Value>> someNotIn(Set<List<Value>> these, Set<List<Value>> rows) {
    return rows.stream().filter(row -> !these.contains(row)).limit(10).toList();
  }

  private static Value value(Object value) {
    return switch (value) {
      case Double real -> new Value.Real(real);
      case Number whole -> Value.of(whole.longValue());
      default -> Value.of(value.toString());
    };
  }
}
