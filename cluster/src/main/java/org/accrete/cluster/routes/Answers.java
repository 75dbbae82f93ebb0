package org.accrete.cluster.routes;

import static org.accrete.cluster.routes.Futures.await;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.accrete.base.columns.Digest;
import org.accrete.cluster.api.Output;
import org.accrete.cluster.api.Schema;
import org.accrete.control.api.Answer;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Service;
import org.accrete.language.Compiler;
import org.accrete.language.program.Program;
import org.accrete.language.program.Relation;

/** Results and snapshots. They never change, so a node asks the leader once for all their pages. */
final class Answers {
  private static final long FINAL = -1;

  /** An answer, with the program whose directives say what to show of it. */
  record Compiled(Answer answer, Program program) {
    static Compiled of(Answer answer) {
      return new Compiled(answer, Compiler.compile("program", answer.program()));
    }

    Map<String, Output> outputs() {
      Map<String, Output> outputs = new LinkedHashMap<>();
      for (Relation declared : program.outputs()) {
        Answer.Relation found = relation(declared.name());
        String digest = Digest.format(found.digest());
        outputs.put(
            declared.name(),
            new Output(
                found.rows(), digest, Schema.of(found.heading()).columns(), declared.outputs()));
      }
      return outputs;
    }

    /** Only a status has these rows: a relation that is just counted is not in an answer. */
    Map<String, Long> sizes(Map<String, Output> counted) {
      Map<String, Long> sizes = new LinkedHashMap<>();
      program.relations().stream()
          .filter(Relation::printSize)
          .map(Relation::name)
          .forEach(name -> sizes.put(name, Objects.requireNonNull(counted.get(name)).rows()));
      return sizes;
    }

    Answer.Relation relation(String name) {
      return answer.relations().stream()
          .filter(relation -> relation.heading().relation().equals(name))
          .findFirst()
          .orElseThrow(
              () -> Refusal.notFound("query " + answer.query() + " has no output " + name));
    }
  }

  private record Name(long query, long sequence) {}

  private final Service service;
  private final Recent<Name, Compiled> recent = new Recent<>();

  Answers(Service service) {
    this.service = service;
  }

  Compiled result(long query) {
    return recent.get(new Name(query, FINAL), () -> Compiled.of(await(service.result(query))));
  }

  Compiled snapshot(long query, long sequence) {
    return recent.get(
        new Name(query, sequence), () -> Compiled.of(await(service.snapshot(query, sequence))));
  }

  Compiled takeSnapshot(long query) {
    Compiled taken = Compiled.of(await(service.snapshot(query)));
    recent.put(new Name(query, taken.answer().sequence()), taken);
    return taken;
  }
}
