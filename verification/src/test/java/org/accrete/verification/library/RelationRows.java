package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.verification.reference.Value;

/** Some relations' rows: what a program is given, or what it answers. */
record RelationRows(Map<String, Set<List<Value>>> relations) {
  private static final Pattern FACT = Pattern.compile("(\\w+)\\([^)]*\\)");

  RelationRows() {
    this(new TreeMap<>());
  }

  /** Reads the facts in a text, except those of relations that the program does not declare. */
  static RelationRows parse(Program program, String text) {
    RelationRows rows = new RelationRows();
    SymbolDictionary symbols = new SymbolDictionary();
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
    of(relation).add(Arrays.stream(values).map(RelationRows::value).toList());
  }

  /** Fails with a few of the rows that differ, as a relation may have thousands. */
  void assertSame(String relation, RelationRows actual) {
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
