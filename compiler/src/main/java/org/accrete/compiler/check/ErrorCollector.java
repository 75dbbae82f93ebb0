package org.accrete.compiler.check;

import java.util.LinkedHashSet;
import java.util.Set;
import org.accrete.compiler.program.Diagnostic;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.core.query.Cancellation;

/** Gathers errors, so that one run can report several. */
final class ErrorCollector {

  private final Set<Diagnostic> diagnostics = new LinkedHashSet<>();

  void collect(Runnable check) {
    Cancellation.check();
    if (diagnostics.size() >= ProgramLimits.MAX_DIAGNOSTICS) {
      return;
    }
    try {
      check.run();
    } catch (ProgramError error) {
      diagnostics.addAll(error.diagnostics());
    }
  }

  /** Ends a phase: the next one would only echo its errors. */
  void stopIfAny() {
    if (!diagnostics.isEmpty()) {
      throw new ProgramError(diagnostics.stream().sorted(Diagnostic.IN_TEXT_ORDER).toList());
    }
  }
}
