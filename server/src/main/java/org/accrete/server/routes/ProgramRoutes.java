package org.accrete.server.routes;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.client.api.ProgramSignature;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.Schema;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.Refusal;
import org.accrete.server.library.RuleLibrary;

/** What can be said of programs without running them: their errors, and the library. */
final class ProgramRoutes {
  private ProgramRoutes() {}

  static void addTo(RouteTable routeTable, ProgramCompiler compiler, ProgramLinker linker) {
    routeTable.add(
        "POST", "/api/v1/check", request -> compiler.run(request, () -> check(request, linker)));
    routeTable.add("GET", "/api/v1/rules", _ -> RuleLibrary.listing());
    routeTable.add("GET", "/api/v1/rules/{name}", request -> find(request.text("name")));
  }

  private static ProgramSignature check(RouteRequest request, ProgramLinker linker) {
    ProgramSignature.Context context = request.json(ProgramSignature.Context.class);
    ProgramLinker.Linked linked = linker.link(request.json(ProgramText.class), context);
    Program program = linked.program();
    // An input that a data set's record fills is listed only if rows are supplied for it.
    List<String> supplied =
        Stream.ofNullable(context.supplied()).flatMap(Collection::stream).toList();
    List<Relation> inputs =
        program.relations().stream()
            .filter(
                each -> each.isInput() && (!each.isRecorded() || supplied.contains(each.name())))
            .toList();
    return new ProgramSignature(
        schemas(inputs),
        schemas(program.outputs()),
        program.inputs().stream()
            .flatMap(relation -> relation.inputs().stream())
            .flatMap(input -> Stream.ofNullable(input.parameters().get("dataset")))
            .distinct()
            .toList(),
        linker.missingInputs(program, context),
        RuleLibrary.parameters(program),
        linked.warnings());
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
