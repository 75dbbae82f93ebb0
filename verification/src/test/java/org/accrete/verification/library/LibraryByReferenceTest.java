package org.accrete.verification.library;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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
}
