package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.LinkOptions;
import org.accrete.compiler.link.Linker;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recipe that was stored without its lookups gets them from its text. */
class RecipeLookupsTest {
  private static final String ALLOWED =
      " .decl p(x: number) .output p p(x) :- e(id: x), !banned(x).";
  private static final Recipe.Lookup FOUND = new Recipe.Lookup("box", "e", true, List.of("id"));

  @ParameterizedTest
  @ValueSource(strings = {"", ".input banned banned(0)."})
  void anInputThatWasDoneWithoutIsAwaitedInEveryDataSet(String input) {
    String text = ".decl banned(x: number) " + input + ALLOWED;
    assertEquals(Set.of(FOUND, missing("box")), lookups(text, "box"));
    assertEquals(Set.of(FOUND, missing("box"), missing("more")), lookups(text, "box", "more"));
  }

  @Test
  void whatIsDerivedOrNotNeededIsNotAwaited() {
    String text = ".decl banned, idle, unread(x: number) banned(0). idle(x) :- unread(x).";
    assertEquals(Set.of(FOUND), lookups(text + ALLOWED, "box"));
  }

  @Test
  void aProgramThatNoLongerCompilesAwaitsNothing() {
    assertEquals(Set.of(), lookups(".decl p(x: number) .output p p(x) :- e(y).", "box"));
  }

  @Test
  void whatAnEarlierReleaseMisreadIsDoubted() {
    String head = ".decl p(x: number) .output p p(x) :- ";
    String component =
        " .comp C { .decl e, s(x: number) .input e .input s(snapshots_of=\"e\") } .init c = C";
    assertEquals(Optional.empty(), completed(head + "e(x).", "box").doubt());
    String only = "s(x). .decl e, s(x: number) .input e .input s(snapshots_of=\"e\") .only p";
    for (String body : List.of("e(y).", "c.s(x)." + component, only)) {
      assertEquals(Optional.of(EarlierFaults.REASON), completed(head + body, "box").doubt());
    }
  }

  private static Recipe.Lookup missing(String dataset) {
    return new Recipe.Lookup(dataset, "banned", false, List.of());
  }

  private static Set<Recipe.Lookup> lookups(String text, String... names) {
    return Set.copyOf(completed(text, names).lookups());
  }

  private static Recipe completed(String text, String... names) {
    List<String> datasets = List.of(names);
    String linked =
        Linker.link(
            "p.dl",
            text,
            IncludedFiles.NONE,
            new LinkOptions(Map.of(), List.of(), Set.of(), datasets, Map.of()),
            name -> name.equals("box") ? List.of(RelationSchema.ofNumbers("e", "id")) : List.of());
    Optional<String> box = Optional.of("box");
    var options =
        new Invocation("", "", datasets, Map.of(), Map.of(), List.of(), List.of(), Map.of(), 0);
    var request =
        new QueryRequest(
            "", "p.dl", linked, box, Map.of(), box, 0, 0, false, Map.of(), options, Map.of());
    var stored =
        new Recipe(2, request, List.of(new Recipe.Input("box", "e", 1)), List.of("p"), List.of());
    return RecipeLookups.completed(stored);
  }
}
