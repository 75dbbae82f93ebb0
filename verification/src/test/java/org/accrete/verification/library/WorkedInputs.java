package org.accrete.verification.library;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.program.Program;
import org.accrete.verification.reference.Value;

/** The inputs of the library's worked cases, for tests in other packages. */
public final class WorkedInputs {
  private WorkedInputs() {}

  /** By relation, the rows that the program of this name is given. */
  public static Map<String, Set<List<Value>>> of(String name, Program program) throws IOException {
    return RelationRows.parse(program, LibraryAnswers.workedInput(name)).relations();
  }
}
