package org.accrete.control.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.accrete.control.port.LastSeen;
import org.accrete.core.query.QueryState;
import org.accrete.core.wire.StoredCodec;
import org.junit.jupiter.api.Test;

/**
 * Holds the records of the replicated state to {@code schema/log.proto}. After a compatible change,
 * {@code bin/update-schema} writes that file again.
 */
class LogSchemaTest {
  private static final Path FILE = Path.of("schema", "log.proto");
  private static final String HEADER =
      """
      // The coordinators' log. Each entry, and each snapshot, is one LogEntry. The file last-seen
      // holds a LastSeen.
      // Written by bin/update-schema from the records' @Tag annotations; see docs/internals/storage-format.md.
      syntax = "proto3";

      package accrete;

      """;
  private static final Pattern DEFINITION = Pattern.compile("(?ms)^\\w+ (\\w+) \\{$.*?^}$");
  private static final Pattern FIELD = Pattern.compile("(?m)^ +(.*?) ?(\\w+) = (\\d+);$");

  @Test
  void theRecordsMatchTheSchema() throws IOException {
    Map<String, String> definitions = new TreeMap<>(StoredCodec.schema(LogEntry.class));
    definitions.putAll(StoredCodec.schema(LastSeen.class));
    assertEquals(List.of(), incompatibilities(Files.readString(FILE), definitions));
    String current = HEADER + String.join("\n", definitions.values());
    if (Boolean.getBoolean("accrete.update-schema")) {
      Files.writeString(FILE, current);
    }
    assertTrue(
        current.equals(Files.readString(FILE)),
        "the stored records changed; run bin/update-schema");
  }

  /** The state of a real cluster that had loaded a graph and queried it. Never write it again. */
  @Test
  void aSnapshotOfTheFirstFormatVersionIsStillRead() throws IOException {
    byte[] snapshot = Files.readAllBytes(Path.of("schema", "format-1.snapshot"));
    Catalogue state = new Catalogue();
    state.apply(StoredCodec.decode(LogEntry.class, snapshot).edits());

    assertEquals(3, state.view().coordinators().size());
    DatasetEntry.StoredRelation edge =
        state.find(DatasetEntry.class, "roads").orElseThrow().find("edge").orElseThrow();
    assertEquals(3, edge.schema().arity());
    assertEquals(2, state.parts(edge.tables().getFirst()).getFirst().rows());
    QueryOutcome outcome = state.get(QueryOutcome.class, 1);
    assertEquals(QueryState.COMPLETE, outcome.state());
    assertEquals(3, state.table(outcome.answers().values().iterator().next()).statistics().rows());
  }

  @Test
  void aTagCanBeNeitherMovedNorRetypedNorForgotten() {
    String before = "message M {\n  sint64 a = 1;\n  sint64 b = 2;\n}\n";
    for (String compatible :
        List.of(
            "  sint64 a = 1;\n  sint64 renamed = 2;\n  string c = 3;\n",
            "  reserved 2;\n  sint64 a = 1;\n")) {
      assertEquals(List.of(), incompatibilities(before, Map.of("M", compatible)));
    }
    for (String incompatible :
        List.of(
            "  sint64 b = 1;\n  sint64 a = 2;\n",
            "  sint64 a = 1;\n  string b = 2;\n",
            "  sint64 a = 1;\n")) {
      assertNotEquals(List.of(), incompatibilities(before, Map.of("M", incompatible)));
    }
  }

  /** What would make stored bytes read differently. A type that was renamed is not compared. */
  private static List<String> incompatibilities(String before, Map<String, String> definitions) {
    List<String> problems = new ArrayList<>();
    for (MatchResult type : DEFINITION.matcher(before).results().toList()) {
      String now = definitions.get(type.group(1));
      if (now == null) {
        continue;
      }
      List<MatchResult> fields = FIELD.matcher(now).results().toList();
      for (MatchResult old : FIELD.matcher(type.group()).results().toList()) {
        String name = type.group(1) + "." + old.group(2);
        Optional<MatchResult> sameTag = find(fields, old, 3);
        if (sameTag.isEmpty() && !now.contains("reserved " + old.group(3) + ";")) {
          problems.add(name + " is gone; list its tag in @RetiredTags");
        } else if (find(fields, old, 2).isPresent() && !find(fields, old, 2).equals(sameTag)) {
          problems.add(name + " has another tag; a new meaning needs a new name too");
        } else if (sameTag.isPresent()
            && !scalarOf(sameTag.get().group(1)).equals(scalarOf(old.group(1)))) {
          problems.add(name + " has another type; retire its tag and take a new one");
        }
      }
    }
    return problems;
  }

  private static Optional<MatchResult> find(List<MatchResult> fields, MatchResult old, int group) {
    return fields.stream().filter(field -> field.group(group).equals(old.group(group))).findAny();
  }

  /** Without the names of messages, which are not stored. */
  private static String scalarOf(String type) {
    return type.replaceAll("\\b[A-Z]\\w*", "");
  }
}
