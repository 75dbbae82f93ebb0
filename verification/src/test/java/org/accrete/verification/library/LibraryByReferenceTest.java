package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.ReferenceEvaluator;
import org.accrete.verification.reference.StepBudget;
import org.accrete.verification.reference.Value;
import org.junit.jupiter.api.Test;

/** The programs themselves are right, whatever the engine does. */
final class LibraryByReferenceTest extends LibraryAnswers {
  @Override
  RelationRows answer(String text, RelationRows given) {
    Program program = Compiler.compile("library.dl", text);
    Map<String, List<List<Value>>> inputs = new HashMap<>();
    program
        .inputs()
        .forEach(input -> inputs.put(input.name(), List.copyOf(given.of(input.name()))));
    Outcome outcome = ReferenceEvaluator.evaluate(program, inputs, new StepBudget(Long.MAX_VALUE));
    return new RelationRows(new HashMap<>(((Outcome.Fixpoint) outcome).relations()));
  }

  /** Each program stands alone, so that it can be copied and edited; they must still agree. */
  @Test
  void everyProgramDefinesMainBranchesAlike() throws IOException {
    Set<String> definitions = new HashSet<>();
    for (String name : Library.names()) {
      String text = Library.text(name);
      if (text.contains("main_progenitor")) {
        definitions.add(text.substring(text.indexOf(".decl tree(")));
      }
    }
    assertEquals(1, definitions.size());
  }
}
