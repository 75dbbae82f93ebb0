package org.accrete.cluster.routes;

import java.util.List;
import org.accrete.cluster.api.ProgramText;
import org.accrete.cluster.api.Schema;
import org.accrete.cluster.api.Signature;
import org.accrete.cluster.library.RuleLibrary;
import org.accrete.control.api.Refusal;
import org.accrete.language.Compiler;
import org.accrete.language.program.Program;
import org.accrete.language.program.Relation;

/** What can be said of programs without asking the leader: their errors, and the library. */
final class ProgramRoutes {
  private ProgramRoutes() {}

  static void addTo(RouteTable routeTable) {
    routeTable.add("POST", "/api/v1/check", ProgramRoutes::check);
    routeTable.add("GET", "/api/v1/rules", _ -> RuleLibrary.listing());
    routeTable.add("GET", "/api/v1/rules/{name}", request -> find(request.text("name")));
  }

  private static Signature check(Request request) {
    ProgramText given = request.json(ProgramText.class);
    Program program = Compiler.compile(given.name(), given.text());
    return new Signature(schemas(program.inputs()), schemas(program.outputs()));
  }

  private static ProgramText find(String name) {
    return RuleLibrary.find(name)
        .orElseThrow(() ->
            Refusal.notFound(
                "the library has no " + name + ", only " + String.join(", ", RuleLibrary.names())));
  }

  private static List<Schema> schemas(List<Relation> relations) {
    return relations.stream().map(ProgramRoutes::schema).toList();
  }

  private static Schema schema(Relation relation) {
    return new Schema(
        relation.name(),
        relation.columns().stream()
            .map(column -> new Schema.Column(column.name(), column.type()))
            .toList());
  }
}
