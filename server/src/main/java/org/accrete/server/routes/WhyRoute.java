package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.accrete.server.routes.Futures.await;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.WhyReply;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.why.Explanation;
import org.accrete.compiler.why.ExplanationText;
import org.accrete.compiler.why.WhyQuestion;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.Origin;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.query.QueryState;

/**
 * Explains a fact of a complete query. No node keeps anything between two requests: each asks the
 * {@link WhyQuestion} from its start, and its request ids find the queries that have already run.
 */
final class WhyRoute {
  /** A value as it is read, in a match, in a step, and in the reply's JSON and text. */
  private static final int HEAP_PER_VALUE = 300;

  private static final int HEAP_PER_SYMBOL_BYTE = 12;

  /** So that a reply, which a client holds whole, stays within some tens of megabytes. */
  private static final long MOST_HEAP_BYTES = 256 << 20;

  /** Ends a request whose next query is still running. */
  private static final class Unfinished extends RuntimeException {
    final long query;

    Unfinished(long query) {
      super(null, null, false, false);
      this.query = query;
    }
  }

  private final ClusterService service;
  private final ProgramCompiler compiler;
  private final ResultCache results;
  private final ResultPageRoutes pages;
  private final long mostHeapBytes;

  WhyRoute(
      ClusterService service,
      ProgramCompiler compiler,
      ResultCache results,
      ResultPageRoutes pages,
      HeapBudget heap) {
    this.service = service;
    this.compiler = compiler;
    this.results = results;
    this.pages = pages;
    mostHeapBytes = Math.min(MOST_HEAP_BYTES, heap.leasableBytes() / 4);
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("POST", "/api/v1/queries/{query}/why", this::answer);
  }

  private WhyReply answer(RouteRequest request) {
    WhyReply.Request asked = request.json(WhyReply.Request.class);
    Origin origin = request.origin().withRequestId(asked.requestId());
    long query = request.id("query");
    QueryReport status = await(service.status(query));
    if (status.state() != QueryState.COMPLETE && status.outputs().isEmpty()) {
      throw Refusal.badRequest(
          "query " + query + " is not complete, so it has no answer to explain");
    }
    QueryRequest original = await(service.submission(query));
    WhyQuestion question =
        compiler.run(
            request,
            original.program().length() + asked.fact().length(),
            () ->
                new WhyQuestion(
                    compiler.programs().compile(original.programName(), original.program()),
                    original.invocation().facts(),
                    asked.fact()));
    try {
      Reruns reruns = new Reruns(request, origin, query, original);
      if (original.invocation().revision() < Invocation.REVISION) {
        reruns.requireSameAnswer(status);
      }
      return reply(question.answer(reruns), asked);
    } catch (Unfinished unfinished) {
      return WhyReply.waitingFor(Long.toString(unfinished.query), asked.fact());
    } catch (WhyQuestion.Failure failure) {
      throw Refusal.failed("the fact cannot be explained: " + failure.getMessage());
    }
  }

  /** Runs programs with the facts and the stored relations that the original query had. */
  private final class Reruns implements WhyQuestion.Evaluator {
    private final RouteRequest request;
    private final Origin origin;
    private final long query;
    private final QueryRequest original;

    /** For the last outputs, and what has been made of them. */
    private long heapBytes;

    Reruns(RouteRequest request, Origin origin, long query, QueryRequest original) {
      this.request = request;
      this.origin = origin;
      this.query = query;
      this.original = original;
    }

    @Override
    public Optional<Function<String, List<List<Term.Value>>>> evaluate(
        String text, Set<String> given, String goal) {
      return outputs(complete(text, given, List.of(goal)).id());
    }

    /**
     * A derivation is this release's, so it explains only an answer that this release would give.
     */
    void requireSameAnswer(QueryReport then) {
      QueryReport now =
          complete(original.program(), original.invocation().factRows().keySet(), List.of());
      for (QueryReport.Output output : then.outputs()) {
        if (!now.outputs().contains(output)) {
          throw Refusal.failed(
              "an earlier release gave query %d wrong rows of %s; query %d has the right ones"
                  .formatted(query, output.relation(), now.id()));
        }
      }
    }

    private QueryReport complete(String text, Set<String> given, List<String> goals) {
      String goal = String.join("", goals);
      // Two queries may have the same rules, and differ only in their facts or their data set.
      String name = query + " " + origin.requestId() + goal + text;
      String id = UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString();
      QueryRequest rerun =
          compiler.run(request, text.length() + goal.length(), () -> rerun(id, text, given, goals));
      QueryReport status =
          await(service.from(origin.withRequestId(id)).submit(request.caller(), rerun));
      requireSameInputs(status.id());
      return switch (status.state()) {
        case COMPLETE -> status;
        case FAILED ->
            throw new WhyQuestion.Failure("query " + status.id() + " failed: " + status.reason());
        case CANCELLED -> throw Refusal.failed("query " + status.id() + " was " + status.reason());
        default -> throw new Unfinished(status.id());
      };
    }

    @Override
    public boolean reserve(long bytes) {
      heapBytes += bytes;
      if (heapBytes > mostHeapBytes) {
        return false;
      }
      request.room().resize(heapBytes + ResultPageRoutes.PAGE_HEAP_BYTES);
      return true;
    }

    private QueryRequest rerun(String id, String text, Set<String> given, List<String> goals) {
      ProgramText source = new ProgramText("why, for query " + query, text);
      QueryRequest.checkProgram(source.name(), text);
      Program program;
      try {
        program = compiler.programs().compile(source.name(), text);
      } catch (ProgramError tooLarge) {
        throw new WhyQuestion.Failure(
            "the query that explains it is refused: "
                + tooLarge.diagnostics().getFirst().message());
      }
      Invocation options = original.invocation();
      if (Invocations.isOfAnEarlierRelease(original)) {
        throw Refusal.badRequest("an earlier release ran query " + query + "; run it again");
      }
      Map<String, List<String>> kept =
          options.facts().stream().collect(Collectors.groupingBy(Compiler::relationOf));
      List<String> facts = new ArrayList<>(goals);
      List<QuerySubmission.Block> empty = new ArrayList<>();
      options
          .factRows()
          .forEach((name, rows) -> {
            if (given.contains(name) && rows == 0) {
              RowBlock none = Fact.block(program.relation(name), List.of(), new SymbolDictionary());
              empty.add(new QuerySubmission.Block(name, none.encode()));
            } else if (given.contains(name)) {
              facts.addAll(Optional.ofNullable(kept.get(name)).orElseThrow(() -> notKept(name)));
            }
          });
      QuerySubmission submission =
          new QuerySubmission(
              id, source, original.dataset().orElse(null), facts, empty, null, null, null);
      return QueryRoutes.query(id, submission, new ProgramLinker.Linked(text, program));
    }

    private Refusal notKept(String relation) {
      return Refusal.badRequest(
          "the cluster has not kept the rows of %s that came with query %d; load them into a data set, and run the query again"
              .formatted(relation, query));
    }

    /** The rerun is checked once it has its tables, so no change can come in between. */
    private void requireSameInputs(long rerun) {
      Optional<String> changed =
          await(service.inputs(rerun)).changedSince(await(service.inputs(query)));
      if (changed.isPresent()) {
        await(service.cancel(request.caller(), rerun));
        throw Refusal.badRequest(
            "%s has changed since query %d read it; run the query again. A query over a tag can always be explained"
                .formatted(changed.get(), query));
      }
    }

    private Optional<Function<String, List<List<Term.Value>>>> outputs(long rerun) {
      List<QueryResult.Relation> relations = results.result(request, rerun).answer().relations();
      heapBytes =
          relations.stream()
              .mapToLong(each -> each.rows() * (each.schema().arity() + 1) * HEAP_PER_VALUE)
              .sum();
      if (heapBytes > mostHeapBytes) {
        return Optional.empty();
      }
      request.room().await(heapBytes + ResultPageRoutes.PAGE_HEAP_BYTES);
      Map<String, List<List<Term.Value>>> outputs = new HashMap<>();
      for (QueryResult.Relation relation : relations) {
        List<List<Term.Value>> rows = new ArrayList<>();
        while (rows.size() < relation.rows()) {
          int count = (int) Math.min(relation.rows() - rows.size(), OutputInfo.PAGE_ROWS);
          RowBlock page = pages.rows(relation, rows.size(), count);
          if (!reserve(HEAP_PER_SYMBOL_BYTE * page.textBytes())) {
            return Optional.empty();
          }
          Fact.of(relation.schema().relation(), page).forEach(fact -> rows.add(fact.values()));
        }
        outputs.put(relation.schema().relation(), rows);
      }
      return Optional.of(name -> Objects.requireNonNull(outputs.get(name), name));
    }
  }

  private static WhyReply reply(Explanation found, WhyReply.Request asked) {
    return new WhyReply(
        null,
        found.fact(),
        !found.steps().isEmpty(),
        found.steps().stream().map(WhyRoute::step).toList(),
        found.obstacles().stream().map(WhyRoute::obstacle).toList(),
        found.instead().orElse(null),
        ExplanationText.of(found, !asked.unfolded()));
  }

  private static WhyReply.Step step(Explanation.Step step) {
    return new WhyReply.Step(
        step.fact(),
        step.rule().orElse(null),
        step.because(),
        step.conditions(),
        step.omitted(),
        step.superseded());
  }

  private static WhyReply.Obstacle obstacle(Explanation.Obstacle obstacle) {
    return new WhyReply.Obstacle(
        obstacle.rule().orElse(null),
        obstacle.holds(),
        obstacle.fails().orElse(null),
        obstacle.reason());
  }
}
