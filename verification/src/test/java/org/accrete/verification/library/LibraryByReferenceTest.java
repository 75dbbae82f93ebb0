package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.LinkOptions;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.program.Assertion;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.ReferenceEvaluator;
import org.accrete.verification.reference.StepBudget;
import org.accrete.verification.reference.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The programs themselves are right, whatever the engine does. */
final class LibraryByReferenceTest extends LibraryAnswers {
  @Override
  RelationRows answer(String text, RelationRows given) {
    Outcome outcome = outcome(Compiler.compile("library.dl", text), given);
    return new RelationRows(new HashMap<>(((Outcome.Fixpoint) outcome).relations()));
  }

  private static Outcome outcome(Program program, RelationRows given) {
    Map<String, List<List<Value>>> inputs = new HashMap<>();
    program
        .inputs()
        .forEach(input -> inputs.put(input.name(), List.copyOf(given.of(input.name()))));
    return ReferenceEvaluator.evaluate(program, inputs, new StepBudget(Long.MAX_VALUE));
  }

  /** Programs that are included together must not use one name for two things. */
  @Test
  void theQuestionsGiveTheSameAnswersWhenIncludedTogether() throws IOException {
    List<String> questions =
        List.of(
            "main-branch",
            "merger-tree",
            "progenitors",
            "forests",
            "particle-lineage",
            "formation-time",
            "mergers",
            "ex-situ",
            "infall",
            "lineage");
    String text =
        questions.stream().map(".include \"%s\"\n"::formatted).collect(Collectors.joining());
    RelationRows given =
        RelationRows.parse(Compiler.compile("all.dl", text), worked("haloes.given"));
    RelationRows together = answer(text, given);
    for (String name : questions) {
      RelationRows alone = answer(Library.text(name), given);
      alone.relations().keySet().forEach(output -> alone.assertSame(output, together));
    }
  }

  @Test
  void anyTwoProgramsCanBeIncludedTogetherUnlessBothLinkHaloes() throws IOException {
    String links = "descendants|from-galacticus|.*-trees";
    for (String one : Library.names()) {
      for (String other : Library.names()) {
        if (!one.matches(links) || !other.matches(links)) {
          String text = ".include \"%s\" .include \"%s\"".formatted(one, other);
          assertDoesNotThrow(
              () ->
                  Linker.link(
                      "both.dl", text, IncludedFiles.NONE, LinkOptions.NONE, _ -> List.of()),
              text);
        }
      }
    }
  }

  @Test
  void aRouteIsTheSameBesideABreadthFirstSearch() throws IOException {
    assertUnchanged(
        "shortest-routes",
        "breadth-first",
        "edge(1, 2, 1) edge(2, 3, 1) edge(3, 4, 1) edge(1, 3, 10) source(1) target(4)");
  }

  @Test
  void theHostsTreesAreNotAmongTheGalaxiesMainProgenitors() throws IOException {
    assertUnchanged(
        "main-branch", "infall", worked("haloes.given").replace("galaxy(1)  galaxy(3)", ""));
  }

  @Test
  void aSecondDescendantFailsTheQuery() {
    String text =
        """
        .include "parts/linked-catalogue"
        catalogue(1, 0, 1, 1, 1). catalogue(2, 1, 1, 1, 2). catalogue(3, 1, 1, 1, 3).
        descendant(1, 2). descendant(1, 3).
        """;
    assertInstanceOf(
        Outcome.EvaluationFails.class,
        ReferenceEvaluator.evaluate(
            Compiler.compile("two.dl", text),
            Map.of("catalogue", List.of(), "scale", List.of()),
            new StepBudget(Long.MAX_VALUE)));
  }

  @ParameterizedTest
  @CsvSource({"formation-time, mass_fraction = 50", "mergers, major_ratio = 4"})
  void aFractionAboveOneFailsTheQuery(String name, String setting) {
    Program program = Compiler.compile("p.dl", ".include \"" + name + "\"\n.param " + setting);
    Map<String, List<List<Value>>> inputs = new HashMap<>();
    program.inputs().forEach(input -> inputs.put(input.name(), List.of()));
    assertInstanceOf(
        Outcome.EvaluationFails.class,
        ReferenceEvaluator.evaluate(program, inputs, new StepBudget(Long.MAX_VALUE)));
  }

  /** The record says that snapshot 0 was not loaded with the relation that it describes. */
  @ParameterizedTest
  @CsvSource({"mergers, stellar_scale", "infall, velocity_scale", "ex-situ, recorded_scale"})
  void aSnapshotThatWasNotLoadedIsNotTakenToBeEmptyUnlessAFactSaysSo(String name, String scale) {
    String given =
        "galaxy(2) halo(2, -1, 1, 1, 2) stellar(2, 1) velocity(2, 1) star(7, 1, 1) member(7, 1, 2)"
            + (name.equals("ex-situ") ? "" : " halo(1, 2, 0, 1, 1)");
    for (String fact :
        List.of("", name.equals("ex-situ") ? "loaded_snapshot(0)." : scale + "(0, 0).")) {
      Program program =
          Compiler.compile("p.dl", ".include \"%s\" %s(1, 1). %s".formatted(name, scale, fact));
      RelationRows rows = RelationRows.parse(program, given);
      assertEquals(fact.isEmpty(), outcome(program, rows) instanceof Outcome.EvaluationFails);
    }
  }

  /** The user's own measurements cover fewer snapshots than the simulation has by now. */
  @ParameterizedTest
  @CsvSource({"mergers, stellar", "merger-rates, stellar", "infall, velocity"})
  void norIsOneThatCameAfterTheMeasurements(String name, String quantity) {
    String record = "Q_scale(0, 0.25). Q_scale(1, 0.5). Q_scale(2, 1). ";
    Map<String, Boolean> fails =
        Map.of(
            "Q(1, 1). Q(2, 1). " + record,
            true,
            "Q(1, 1). Q(3, 1). " + record,
            true,
            "Q(1, 1). Q(2, 1).",
            true,
            "Q(1, 1). Q(2, 1). Q_scale(2, 0). " + record,
            false,
            "Q(2, 1). Q_scale(2, 0).",
            false,
            "Q(2, 1). Q(3, 1). " + record,
            false,
            "Q(1, 1). Q(3, 1).",
            false);
    fails.forEach((facts, expected) -> {
      Program program =
          Compiler.compile(
              "p.dl",
              ".include \"%s\" halo(1, 2, 0, 1, 1). halo(2, 3, 1, 1, 2). halo(3, -1, 2, 1, 3). %s %s"
                  .formatted(
                      name,
                      name.equals("merger-rates")
                          ? "scale(0, 0.25). scale(1, 0.5). scale(2, 1)."
                          : "galaxy(3).",
                      facts.replace("Q", quantity)));
      Outcome outcome = outcome(program, new RelationRows());
      assertEquals(expected, outcome instanceof Outcome.EvaluationFails, facts + outcome);
    });
  }

  @ParameterizedTest
  @CsvSource({"accretion-histories", "merger-rates"})
  void aSnapshotThatTheTreesLeaveOutIsNotTakenToBeEmpty(String name) throws IOException {
    String text = Library.text(name);
    String trees =
        "halo(1, -1, 3, 8, 1) halo(2, 1, 1, 4, 2) halo(3, 1, 1, 3, 3) halo(4, -1, 3, 7, 4)"
            + " scale(1, 0.25) scale(3, 1)";
    Program program = Compiler.compile("p.dl", text);
    assertEquals(
        answer(text, RelationRows.parse(program, trees)),
        answer(text, RelationRows.parse(program, trees + " scale(0, 0.125) scale(2, 0.5)")));
  }

  @ParameterizedTest
  @CsvSource({
    "'', true",
    "loaded_snapshot(2)., true",
    "loaded_snapshot(1)., false",
    "loaded_snapshot(0). loaded_snapshot(2)., false",
    "'member(8, 1, 9).', false"
  })
  void aStarInTheFirstSnapshotOfPlainFilesHasNoKnownBirthplace(String facts, boolean fails) {
    Program program = Compiler.compile("p.dl", ".include \"ex-situ\" " + facts);
    RelationRows rows =
        RelationRows.parse(program, "galaxy(2) halo(2, -1, 2, 1, 2) star(7, 2, 1) member(7, 2, 2)");
    assertEquals(fails, outcome(program, rows) instanceof Outcome.EvaluationFails);
  }

  /** Snapshot 0 is empty, and the trees leave out snapshot 1 unless it is empty too. */
  @ParameterizedTest
  @CsvSource({"'recorded_catalogue(9, 1, 1, 1, 9).', 0", "'', 1"})
  void noMergersAreCountedAcrossASnapshotThatTheTreesLeaveOut(String leftOut, int rows)
      throws IOException {
    String text = ".include \"merger-rates\" recorded_catalogue(1, 2, 1, 8, 1). " + leftOut;
    String given = "halo(1, -1, 2, 8, 1) scale(0, 0.25) scale(1, 0.5) scale(2, 1)";
    assertEquals(
        rows,
        answer(text, RelationRows.parse(Compiler.compile("p.dl", text), given))
            .of("merger_rate")
            .size());
  }

  /** Alone, or beside a program that has other inputs and adds to what is checked. */
  @Test
  void choosingAnOutputKeepsItsProgramsChecks() throws IOException {
    for (String name : Library.names()) {
      String text = ".include \"%s\"\n".formatted(name);
      Program whole = Compiler.compile("whole.dl", text);
      String beside = whole.find("halo").isPresent() ? ".include \"ex-situ\"\n" : "";
      for (Relation output : whole.outputs()) {
        for (String other : List.of("", beside)) {
          Set<String> lost = new HashSet<>(checks(whole));
          lost.removeAll(
              checks(Compiler.compile("part.dl", text + other + ".only " + output.name())));
          // The time of infall rests on no velocity, so that input is not read.
          lost.removeIf(check -> output.name().equals("infall") && check.contains("velocit"));
          assertEquals(Set.of(), lost, text + other + output.name());
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"gadget4-trees", "overlap-trees", "sublink-trees"})
  void soDoesChoosingTheDescendantsOfATreeProgram(String name) {
    String text = ".include \"%s\"\n".formatted(name);
    assertEquals(
        checks(Compiler.compile("whole.dl", text)),
        checks(Compiler.compile("part.dl", text + ".only descendant")));
  }

  private static List<String> checks(Program program) {
    return program.relations().stream()
        .flatMap(relation -> relation.assertion().stream())
        .map(Assertion::message)
        .toList();
  }

  private void assertUnchanged(String name, String other, String facts) throws IOException {
    String text = ".include \"%s\" .include \"%s\"".formatted(name, other);
    RelationRows given = RelationRows.parse(Compiler.compile("both.dl", text), facts);
    RelationRows alone = answer(Library.text(name), given);
    RelationRows together = answer(text, given);
    alone.relations().keySet().forEach(output -> alone.assertSame(output, together));
  }
}
