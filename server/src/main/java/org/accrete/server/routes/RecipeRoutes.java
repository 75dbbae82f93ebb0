package org.accrete.server.routes;

import static java.util.Objects.requireNonNullElse;
import static org.accrete.server.routes.Futures.await;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.RecipeInfo;
import org.accrete.client.api.SubmissionInfo;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Save;
import org.accrete.core.plan.Table;

/** Saved relations' recipes, as the API and backups have them. */
record RecipeRoutes(ClusterService service) {
  /** A recipe as it arrives, as it is decoded, and as JSON. */
  static final int HEAP_PER_BYTE = 5;

  void addTo(RouteTable routeTable) {
    routeTable.add("GET", "/api/v1/datasets/{dataset}/relations/{relation}/recipe", this::show);
  }

  /** Fetches a save's recipe, once the request has room for it. */
  RecipeInfo fetch(RouteRequest request, long version, long bytes) {
    request.room().await(Math.max(request.room().bytes(), HEAP_PER_BYTE * bytes));
    Recipe recipe = await(service.recipe(version));
    List<QuerySubmission.Block> blocks = new ArrayList<>();
    new TreeMap<>(recipe.request().facts())
        .forEach((relation, own) ->
            own.forEach(rows -> blocks.add(new QuerySubmission.Block(relation, rows))));
    return new RecipeInfo(
        clusterId(),
        Long.toString(version),
        recipe.outputs(),
        Invocations.info(recipe.request()),
        blocks,
        recipe.inputs().stream().map(RecipeRoutes::info).toList(),
        recipe.superseded().stream().map(RecipeRoutes::info).toList(),
        new TreeMap<>(recipe.pastChanges()),
        recipe.formerDataset().isEmpty() ? null : recipe.formerDataset(),
        recipe.hasLookups() ? recipe.lookups().stream().map(RecipeRoutes::info).toList() : null,
        recipe.request().timeLimitMillis(),
        recipe.request().quotaBytes());
  }

  /** The recipe of a backup. Another cluster's versions mean nothing here. */
  Recipe read(RecipeInfo info, String dataset) {
    boolean isOwn = info.clusterId().equals(clusterId());
    SubmissionInfo given = info.submission();
    Map<String, List<byte[]>> facts = new TreeMap<>();
    info.blocks()
        .forEach(block ->
            facts.computeIfAbsent(block.relation(), _ -> new ArrayList<>()).add(block.rows()));
    QueryRequest request =
        new QueryRequest(
            "",
            given.program().name(),
            given.program().text(),
            given.datasets().stream().findFirst(),
            facts,
            Optional.of(dataset),
            requireNonNullElse(info.timeLimitMillis(), 0L),
            requireNonNullElse(info.quotaBytes(), 0L),
            true,
            Map.of(),
            new Invocation(
                requireNonNullElse(given.library(), ""),
                requireNonNullElse(given.source(), ""),
                given.datasets(),
                given.use(),
                given.parameters(),
                given.only(),
                given.facts(),
                given.factRows(),
                0));
    List<Recipe.Lookup> lookups =
        Stream.ofNullable(info.lookups())
            .flatMap(List::stream)
            .map(each ->
                Recipe.Lookup.of(
                    each.dataset(), each.relation(), Optional.ofNullable(each.columns())))
            .toList();
    return new Recipe(
        Long.parseLong(info.version()),
        request,
        info.inputs().stream().map(input -> read(input, isOwn)).toList(),
        info.outputs(),
        info.superseded().stream().map(input -> read(input, isOwn)).toList(),
        info.pastChanges(),
        requireNonNullElse(info.formerDataset(), ""),
        lookups,
        info.lookups() != null);
  }

  private RecipeInfo show(RouteRequest request) {
    String dataset = request.text("dataset");
    String relation = request.text("relation");
    Save save =
        await(service.saves(dataset)).stream()
            .filter(each -> each.relations().contains(relation))
            .findAny()
            .orElseThrow(() ->
                Refusal.notFound(
                    "data set %s has no saved relation '%s'".formatted(dataset, relation)));
    return fetch(request, save.version(), save.bytes());
  }

  private String clusterId() {
    return await(service.cluster()).coordination().clusterId();
  }

  private static RecipeInfo.Lookup info(Recipe.Lookup lookup) {
    return new RecipeInfo.Lookup(
        lookup.dataset(), lookup.relation(), lookup.wasFound() ? lookup.columns() : null);
  }

  /** What a refresh has derived has no version unless it is saved. */
  static RecipeInfo.Input info(Recipe.Input input) {
    boolean isKnown =
        input.version() != Recipe.Input.UNKNOWN && !Table.Span.isPending(input.version());
    return new RecipeInfo.Input(
        input.dataset(), input.relation(), isKnown ? Long.toString(input.version()) : null);
  }

  private static Recipe.Input read(RecipeInfo.Input input, boolean isOwn) {
    String version = input.version();
    return new Recipe.Input(
        input.dataset(),
        input.relation(),
        isOwn && version != null ? Long.parseLong(version) : Recipe.Input.UNKNOWN);
  }
}
