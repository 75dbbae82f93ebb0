package org.accrete.compiler;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.compiler.program.Program;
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

  private static List<String> particlesOf(Program program, String input) {
    return program.find(input).orElseThrow().inputs().stream()
        .flatMap(directive -> directive.snapshotsOf().stream())
        .toList();
  }
}
