package org.accrete.server.routes;

import static java.util.Objects.requireNonNullElse;
import static org.accrete.server.routes.Futures.await;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.ProgramSignature;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QuerySubmission;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.ProgramCache;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.LinkOptions;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryRequest;
import org.accrete.core.memory.LruMap;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.wire.Footprint;

/** Links the programs that requests bring, against the data sets as they are now. */
final class ProgramLinker {
  /** A program's linked text, and what it compiles to. */
  record Linked(String text, Program program) {
    List<ErrorResponse.Diagnostic> warnings() {
      return ClusterResponses.diagnostics(program.warnings());
    }
  }

  private static final long LINKED_TEXT_BYTES = 1 << 20;

  private record Source(ProgramText text, LinkOptions options) {}

  /** A linked text, which is good while the data sets that it looked at have these relations. */
  private record Link(String text, Map<String, List<RelationSchema>> schemas) {}

  private final ClusterService service;
  private final ProgramCache programs;
  private final LruMap<Source, Link> links = new LruMap<>(LINKED_TEXT_BYTES);

  ProgramLinker(ClusterService service, ProgramCache programs) {
    this.programs = programs;
    this.service = service;
  }

  /** Compiles a program that needs nothing but its own files, as the schema of a load does. */
  static Program compile(ProgramText source) {
    return Compiler.compile(source.name(), link(source, LinkOptions.NONE, _ -> List.of()));
  }

  static List<String> datasets(QuerySubmission given) {
    return Stream.concat(
            Stream.ofNullable(given.dataset()),
            Stream.ofNullable(given.datasets()).flatMap(List::stream))
        .distinct()
        .toList();
  }

  Linked link(QuerySubmission given) {
    Set<String> supplied = new HashSet<>();
    Stream.ofNullable(given.facts())
        .flatMap(List::stream)
        .map(Compiler::relationOf)
        .forEach(supplied::add);
    Stream.ofNullable(given.blocks())
        .flatMap(List::stream)
        .forEach(block -> supplied.add(block.relation()));
    return link(
        given.program(),
        new LinkOptions(
            requireNonNullElse(given.parameters(), Map.of()),
            requireNonNullElse(given.only(), List.of()),
            supplied,
            datasets(given),
            requireNonNullElse(given.use(), Map.of())));
  }

  Linked link(ProgramText source, ProgramSignature.Context given) {
    return link(
        source,
        new LinkOptions(
            requireNonNullElse(given.parameters(), Map.of()),
            List.of(),
            requireNonNullElse(given.supplied(), Set.of()),
            requireNonNullElse(given.datasets(), List.of()),
            requireNonNullElse(given.use(), Map.of())));
  }

  /** The inputs of a linked program for which a query would find no rows, and be refused. */
  List<String> missingInputs(Program program, ProgramSignature.Context given) {
    Set<String> found = new HashSet<>(requireNonNullElse(given.supplied(), Set.of()));
    program.facts().forEach(fact -> found.add(fact.relation()));
    Stream.ofNullable(given.datasets())
        .flatMap(names -> names.stream().limit(1))
        .flatMap(name -> await(service.schemas(name)).stream())
        .forEach(stored -> found.add(stored.relation()));
    return program.inputs().stream()
        .filter(input -> input.inputs().stream().noneMatch(IoDirective::namesDataset))
        .map(Relation::name)
        .filter(name -> !found.contains(name))
        .toList();
  }

  private Linked link(ProgramText source, LinkOptions options) {
    Map<String, List<RelationSchema>> known = new LinkedHashMap<>();
    Function<String, List<RelationSchema>> catalogue =
        name -> known.computeIfAbsent(name, _ -> await(service.schemas(name)));
    Source key = new Source(source, options);
    Link link = links.find(key).orElse(null);
    if (link == null
        || !link.schemas.entrySet().stream()
            .allMatch(then -> catalogue.apply(then.getKey()).equals(then.getValue()))) {
      link = new Link(link(source, options, catalogue), known);
      long bytes =
          Footprint.upTo(
              LINKED_TEXT_BYTES,
              List.of(
                  source.text(), requireNonNullElse(source.includes(), Map.of()), options, link));
      if (bytes <= LINKED_TEXT_BYTES / 4) {
        links.put(key, link, bytes);
      }
    }
    return new Linked(link.text, programs.compile(source.name(), link.text));
  }

  private static String link(
      ProgramText source, LinkOptions options, Function<String, List<RelationSchema>> catalogue) {
    Map<String, String> includes = requireNonNullElse(source.includes(), Map.of());
    QueryRequest.checkProgram(source.name(), source.text());
    includes.forEach(QueryRequest::checkProgram);
    String whole =
        Linker.include(
            source.name(), source.text(), path -> Optional.ofNullable(includes.get(path)));
    QueryRequest.checkProgram(source.name(), whole);
    String text = Linker.link(source.name(), whole, IncludedFiles.NONE, options, catalogue);
    QueryRequest.checkProgram(source.name(), text);
    return text;
  }
}
