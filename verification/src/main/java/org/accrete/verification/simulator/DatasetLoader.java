package org.accrete.verification.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.LoadRequest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RelationSchema;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.RowBlocks;
import org.accrete.verification.reference.Value;

/** Loads one data set in blocks, sometimes as a load and then an append. */
final class DatasetLoader {
  private final SimulatedClient client;
  private final SeededRandom random;
  private final Caller caller;
  private final String dataset;
  private final IntSupplier blocks;
  private List<String> clusterBy = List.of();
  private boolean mayRepeat = true;
  private final Map<String, String> keys = new TreeMap<>();
  private final Map<Relation, List<List<Value>>> acknowledged = new LinkedHashMap<>();

  /** {@code blocks} says into how many each relation is cut. */
  DatasetLoader(
      SimulatedClient client,
      SeededRandom random,
      Caller caller,
      String dataset,
      IntSupplier blocks) {
    this.blocks = blocks;
    this.client = client;
    this.random = random;
    this.caller = caller;
    this.dataset = dataset;
  }

  /** As {@link #load(Map)}, but by second columns, so that a join on the first builds an index. */
  CompletableFuture<?> loadForIndexing(Map<Relation, List<List<Value>>> relations) {
    relations.keySet().stream()
        .filter(relation -> relation.arity() > 1)
        .forEach(relation -> keys.put(relation.name(), relation.columns().get(1).name()));
    return load(relations);
  }

  /** One load, whose blocks are staged and then clustered by this column. */
  CompletableFuture<?> loadClustered(Map<Relation, List<List<Value>>> relations, String column) {
    clusterBy = List.of(column);
    return load(relations, false);
  }

  /** Its blocks are never staged. */
  DatasetLoader unrepeatable() {
    mayRepeat = false;
    return this;
  }

  /** The rows that the cluster has promised to keep. */
  Map<Relation, List<List<Value>>> acknowledged() {
    return acknowledged;
  }

  CompletableFuture<?> load(Map<Relation, List<List<Value>>> relations) {
    if (random.chance(0.85)) {
      return load(relations, false);
    }
    Map<Relation, List<List<Value>>> first = new LinkedHashMap<>();
    Map<Relation, List<List<Value>>> second = new LinkedHashMap<>();
    relations.forEach((relation, rows) -> {
      int cut = random.between(0, rows.size());
      first.put(relation, rows.subList(0, cut));
      second.put(relation, rows.subList(cut, rows.size()));
    });
    return load(first, false).thenCompose(_ -> load(second, true));
  }

  CompletableFuture<?> append(Map<Relation, List<List<Value>>> relations) {
    return load(relations, true);
  }

  private CompletableFuture<Void> load(Map<Relation, List<List<Value>>> relations, boolean append) {
    List<RelationSchema> schemas = relations.keySet().stream().map(DatasetLoader::schema).toList();
    long requestId = random.bits();
    LoadRequest request =
        new LoadRequest(
            Long.toHexString(requestId),
            dataset,
            schemas,
            append,
            clusterBy,
            mayRepeat && (!clusterBy.isEmpty() || (requestId & 1) == 0),
            Optional.empty(),
            keys);
    return load(service -> service.beginLoad(caller, request), relations);
  }

  CompletableFuture<Void> load(
      Function<ClusterService, CompletableFuture<Long>> begin,
      Map<Relation, List<List<Value>>> relations) {
    return client
        .call("the start of a load", begin)
        .thenCompose(load -> putAndCommit(load, relations))
        .thenRun(() ->
            relations.forEach((relation, rows) ->
                acknowledged.computeIfAbsent(relation, _ -> new ArrayList<>()).addAll(rows)));
  }

  private CompletableFuture<Void> putAndCommit(
      long load, Map<Relation, List<List<Value>>> relations) {
    List<CompletableFuture<Void>> puts = new ArrayList<>();
    Map<String, Supplier<CompletableFuture<Void>>> putsByName = new HashMap<>();
    relations.forEach((relation, rows) -> {
      int size = Math.ceilDiv(rows.size(), blocks.getAsInt());
      for (int from = 0; from < rows.size(); from += size) {
        int number = from;
        RowBlock block =
            RowBlocks.of(relation.types(), rows.subList(from, Math.min(rows.size(), from + size)));
        Supplier<CompletableFuture<Void>> put =
            () ->
                client.call(
                    "a block of load " + load,
                    service -> service.putBlock(caller, load, relation.name(), number, block));
        putsByName.put(relation.name() + "/" + number, put);
        puts.add(put.get());
      }
    });
    return CompletableFuture.allOf(puts.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> awaitClustering(load, putsByName))
        .thenCompose(_ ->
            client.call(
                "the commit of load " + load,
                service -> service.commitLoad(caller, load, puts.size())))
        .<Void>thenApply(_ -> null)
        .exceptionallyCompose(failure ->
            client
                .call("the abort of load " + load, service -> service.abortLoad(caller, load))
                .handle((_, _) -> null)
                .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<Void> awaitClustering(
      long load, Map<String, Supplier<CompletableFuture<Void>>> puts) {
    return client
        .call(
            "the clustering of load " + load,
            service -> service.closeLoad(caller, load, puts.size()))
        .thenCompose(status -> {
          List<CompletableFuture<Void>> again = new ArrayList<>();
          Stream.of(status.lostBlocks(), status.slowBlocks())
              .forEach(blocks ->
                  blocks.forEach((relation, lost) ->
                      lost.forEach(block ->
                          again.add(
                              Objects.requireNonNull(puts.get(relation + "/" + block)).get()))));
          CompletableFuture<Void> stored =
              CompletableFuture.allOf(again.toArray(CompletableFuture<?>[]::new));
          return status.ended() ? stored : stored.thenCompose(_ -> awaitClustering(load, puts));
        });
  }

  private static RelationSchema schema(Relation relation) {
    List<String> names = relation.columns().stream().map(Relation.Column::name).toList();
    return new RelationSchema(relation.name(), names, relation.types());
  }
}
