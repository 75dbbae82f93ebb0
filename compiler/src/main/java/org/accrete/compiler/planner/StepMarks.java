package org.accrete.compiler.planner;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.lowering.RecursionStep;
import org.accrete.compiler.planner.worklist.Worklist;

/**
 * The empty tables whose names record how far a recursion by steps has got. If they are lost, the
 * steps are only derived again.
 *
 * @param relation the first of the recursion
 */
record StepMarks(String relation, Worklist worklist) {
  private static final String FINISHED = "the progress";
  private static final String END = "the last step";

  /** The steps that are recorded as finished, and free of errors. */
  List<RecursionStep> finished() {
    return recorded(FINISHED);
  }

  /** The last step, if all are. */
  Optional<RecursionStep> end() {
    return recorded(END).stream().findFirst();
  }

  void needFinished(RecursionStep step) {
    if (step.count() > 0) {
      worklist.needMark(name(FINISHED, step));
    }
  }

  void needEnd(RecursionStep step) {
    worklist.needMark(name(END, step));
  }

  private String name(String kind, RecursionStep step) {
    return prefix(kind) + step.count() + "_" + step.number() + "_" + step.since();
  }

  private String prefix(String kind) {
    return kind + " of " + relation + RelationNames.SUFFIX;
  }

  private List<RecursionStep> recorded(String kind) {
    String prefix = prefix(kind);
    return worklist.context().sealed().keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .sorted()
        .map(name ->
            Arrays.stream(name.substring(prefix.length()).split("_")).map(Long::valueOf).toList())
        .map(fields -> new RecursionStep(fields.get(0), fields.get(1), fields.get(2)))
        .toList();
  }
}
