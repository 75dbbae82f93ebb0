package org.accrete.compiler;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.compiler.program.Assertion;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.junit.jupiter.api.Test;

/** Which relation an option of a component's input names. */
final class ComponentInputsTest {
  @Test
  void eachCopyOfALibraryProgramReadsTheSnapshotsOfItsOwnParticles() {
    Program program =
        Compiler.compile(
            "runs.dl",
            """
            .include "lineage"
            .comp Run { .include "lineage" }
            .comp Pair { .init first = Run }
            .init sparse = Run
            .init pair = Pair
            """);
    for (String instance : List.of("", "sparse.", "pair.first.")) {
      assertEquals(List.of(instance + "member"), particlesOf(program, instance + "recorded_scale"));
    }
  }

  @Test
  void aRelationFromOutsideTheComponentKeepsItsName() {
    Program program =
        Compiler.compile(
            "runs.dl",
            """
            .decl member(x: number)
            .input member
            .comp Run { .decl r(snapshot: number, a: float) .input r(snapshots_of="member") }
            .init run = Run
            """);
    assertEquals(List.of("member"), particlesOf(program, "run.r"));
  }

  @Test
  void onlyKeepsTheRelationWhoseSnapshotsAreRead() {
    String text =
        """
        .decl member, other(x: number) .input member, other
        .decl r, s(snapshot: number, a: float)
        .input r(snapshots_of="member") .input s(snapshots_of="other")
        .decl seen(snapshot: number) .output seen, s
        seen(s) :- r(s, _).
        .error "no first snapshot of other" :- member(_), !s(0, _).
        .error "no first snapshot of member" :- member(_), !r(0, _).
        .only seen
        """;
    Program program = Compiler.compile("only.dl", text);
    assertEquals(List.of("member"), program.inputs().stream().map(Relation::name).toList());
    assertEquals(
        List.of("no first snapshot of member"),
        program.rules().stream()
            .flatMap(rule -> program.relation(rule.head().relation()).assertion().stream())
            .map(Assertion::message)
            .toList());
    Program shell = Compiler.compile("only.dl", text + ".pragma \"keep-inputs\" \"s\"");
    assertEquals(List.of("member", "other"), shell.inputs().stream().map(Relation::name).toList());
  }

  private static List<String> particlesOf(Program program, String input) {
    return program.find(input).orElseThrow().inputs().stream()
        .flatMap(directive -> directive.snapshotsOf().stream())
        .toList();
  }
}
