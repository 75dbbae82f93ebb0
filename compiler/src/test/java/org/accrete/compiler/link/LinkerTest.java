package org.accrete.compiler.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.api.Test;

final class LinkerTest {
  private static final Map<String, String> FILES =
      Map.of(
          "lib/edges.dl", ".include \"../types.dl\"\n.decl edge(a: Id, b: Id) edge(1, 2).",
          "lib/reach.dl",
              """
              .include "../types.dl" .decl edge(a: Id, b: Id) .input edge
              reach(b) :- edge(_, b). .decl reach(b: Id) .output reach
              """,
          "types.dl", ".type Id = number .include \"main.dl\"",
          "more.dl", "edge(3, 4).",
          "row.dl", ".decl row(x: number)",
          "bad.dl", "\n\n  oops(1).");

  private static final Map<String, List<RelationSchema>> DATASETS =
      Map.of(
          "sky",
              List.of(
                  RelationSchema.ofNumbers("halo", "id", "Mass [Msun]"),
                  RelationSchema.ofNumbers("member", "particle", "halo")),
          "run-2",
              List.of(
                  RelationSchema.ofNumbers("halo", "id"),
                  RelationSchema.ofNumbers("galaxy", "halo")));

  @Test
  void oneFilesRulesFeedAnotherFilesInput() {
    Program piped =
        compile(".include \"lib/edges.dl\" .include \"lib/reach.dl\"", LinkOptions.NONE);
    assertEquals(List.of(), piped.inputs());
    assertEquals("lib/reach.dl:2:1", piped.rules().getFirst().position().toString());
  }

  @Test
  void aFileThatOnlyAddsRowsLeavesTheInputInForce() {
    assertEquals(
        List.of("edge"),
        names(
            compile(".include \"lib/reach.dl\" .include \"more.dl\"", LinkOptions.NONE).inputs()));
  }

  @Test
  void eachComponentGetsItsOwnCopyOfAFile() {
    String text =
        ".comp A { .include \"row.dl\" } .comp B { .include \"row.dl\" } .init a = A .init b = B";
    assertEquals(List.of("a.row", "b.row"), names(compile(text, LinkOptions.NONE).relations()));
  }

  @Test
  void errorsCiteTheFileLineAndColumnAsWritten() {
    String message = refusal("\n.include \"bad.dl\" wrong(2).", LinkOptions.NONE);
    assertTrue(
        message.contains("bad.dl:3:3: error") && message.contains("main.dl:2:19: error"), message);
  }

  @Test
  void parametersAreSetByNameAndCannotInjectStatements() {
    String text =
        ".param n: float = 1 .param s: symbol = \"\" .decl a(n: float, s: symbol) a($n, $s).";
    String hostile = "7\" .output a\n\\";
    assertEquals(
        List.of(new Term.Constant(Double.doubleToLongBits(-2), Type.FLOAT), new Term.Text(hostile)),
        compile(text, parameters(Map.of("n", "-2", "s", hostile))).facts().getFirst().values());
    assertEquals(
        new Term.Text("5"),
        compile(text, parameters(Map.of("s", "5"))).facts().getFirst().values().getLast());
    assertTrue(refusal(text, parameters(Map.of("n", "1 .output a"))).contains("type mismatch"));
    assertTrue(refusal(text, parameters(Map.of("m", "1"))).contains("parameters are: n, s"));
    assertTrue(refusal(text, parameters(Map.of("n = 1 .param n", "1"))).contains("not a name"));
  }

  @Test
  void storedRelationsNeedNoDeclarationOrInput() {
    Program program =
        compile(
            ".decl member(p: number, h: number) ?- halo(id: h, Mass__Msun_: m), member(_, h).",
            datasets(Map.of(), "sky"));
    assertEquals(List.of("member", "halo"), names(program.inputs()));
    assertEquals(List.of(), program.warnings());
  }

  @Test
  void aRelationThatTheProgramDerivesIsNotTakenFromADataSet() {
    assertEquals(
        List.of(),
        compile(".decl halo(id: number) .output halo halo(1).", datasets(Map.of(), "run-2"))
            .inputs());
    assertTrue(refusal("halo(1).", datasets(Map.of(), "run-2")).contains("not declared"));
  }

  @Test
  void choosingOutputsDropsTheOtherInputsAndTheChecksOnThem() {
    String text =
        """
        .decl a, b, small(x: number) .input a, b .output b
        small(x) :- a(x), x < 9.
        .error "kept" :- a(0).
        .error "dropped" :- b(x), !a(x).
        """;
    Program program =
        compile(text, new LinkOptions(Map.of(), List.of("small"), Set.of(), List.of(), Map.of()));
    assertEquals(List.of("a"), names(program.inputs()));
    assertEquals(
        List.of("small", "error#1"),
        names(program.relations().stream().filter(Relation::isRequired).toList()));
  }

  @Test
  void aMisspeltStoredRelationGetsASuggestion() {
    assertTrue(
        refusal("?- membr(p, h).", datasets(Map.of(), "sky")).contains("did you mean `member`"));
  }

  @Test
  void aNameInTwoDataSetsMustBeChosen() {
    String message = refusal("?- halo(id: h), galaxy(h).", datasets(Map.of(), "sky", "run-2"));
    assertTrue(message.contains("ambiguous") && message.contains("--use halo=sky"), message);
    assertEquals(
        List.of("run-2", "run-2"),
        sources(
            compile(
                "?- halo(id: h), galaxy(h).", datasets(Map.of("halo", "run-2"), "sky", "run-2"))));
    assertEquals(
        List.of("sky", "run-2"),
        sources(compile("?- sky.halo(id: h), run_2.halo(h).", datasets(Map.of(), "sky", "run-2"))));
    assertEquals(
        List.of("run-2"),
        sources(
            compile(
                ".input h(dataset=\"run-2\", relation=halo) ?- h(x).",
                datasets(Map.of(), "sky", "run-2"))));
    assertTrue(
        refusal("?- galaxy(h).", datasets(Map.of("galaxy", "sky"), "sky", "run-2"))
            .contains("no data set sky with"));
  }

  @Test
  void anInstancesInputCanBeRedirectedInItsComponentsFile() {
    String text =
        """
        .comp Run { .decl halo(id: number) .input halo .output halo }
        .init old = Run .input old.halo(dataset="run-2", relation="halo")
        """;
    assertTrue(
        compile(text, LinkOptions.NONE).relation("old.halo").inputs().getLast().namesDataset());
  }

  @Test
  void aProgramThatDeclaresItsInputsIsLeftAloneAndAsksForNothing() {
    String text = ".decl halo(id: number) .input halo .output halo";
    assertEquals(
        text,
        Linker.link(
            "main.dl",
            text,
            IncludedFiles.NONE,
            datasets(Map.of(), "sky"),
            _ -> {
              throw new AssertionError("the data set was listed");
            }));
  }

  private static LinkOptions parameters(Map<String, String> values) {
    return new LinkOptions(values, List.of(), Set.of(), List.of(), Map.of());
  }

  private static LinkOptions datasets(Map<String, String> use, String... names) {
    return new LinkOptions(Map.of(), List.of(), Set.of(), List.of(names), use);
  }

  private static Program compile(String text, LinkOptions options) {
    IncludedFiles files =
        path -> Optional.ofNullable(path.equals("main.dl") ? text : FILES.get(path));
    return Compiler.compile(
        "main.dl",
        Linker.link(
            "main.dl", text, files, options, name -> DATASETS.getOrDefault(name, List.of())));
  }

  private static String refusal(String text, LinkOptions options) {
    return assertThrows(ProgramError.class, () -> compile(text, options)).getMessage();
  }

  private static List<String> names(List<Relation> relations) {
    return relations.stream().map(Relation::name).toList();
  }

  private static List<String> sources(Program program) {
    return program.inputs().stream()
        .map(input -> input.inputs().getLast().parameters().getOrDefault("dataset", ""))
        .toList();
  }
}
