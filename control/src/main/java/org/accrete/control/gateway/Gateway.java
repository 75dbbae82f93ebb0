package org.accrete.control.gateway;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.table.Part;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Answer;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Provenance;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryStatus;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Service;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.engine.port.Orders;
import org.accrete.storage.Storage;
import org.accrete.storage.download.Borrowed;
import org.accrete.storage.manifest.Manifest;

/** The {@link Service} of one node: rows go to and from storage, the rest to the leader. */
public final class Gateway implements Service {
  private static final Duration READ_PATIENCE = Duration.ofSeconds(60);

  private final Calls calls;
  private final Uploads uploads;
  private final Storage storage;
  private final Supplier<Manifest> manifest;
  private final LongPredicate wasRunning;

  /** Makes a gateway. The manifest, and whether a query was running, are asked on any thread. */
  public Gateway(
      Calls calls,
      Uploads uploads,
      Storage storage,
      Supplier<Manifest> manifest,
      LongPredicate wasRunning) {
    this.wasRunning = wasRunning;
    this.calls = calls;
    this.uploads = uploads;
    this.storage = storage;
    this.manifest = manifest;
  }

  @Override
  public CompletableFuture<ClusterStatus> cluster() {
    return ask(new Request.DescribeCluster(), Reply.Cluster.class, Reply.Cluster::status);
  }

  @Override
  public CompletableFuture<Void> drain(Caller caller, NodeId node, boolean draining) {
    return order(new Request.Drain(caller, node, draining));
  }

  @Override
  public CompletableFuture<Long> beginLoad(Caller caller, LoadRequest request) {
    return ask(new Request.BeginLoad(caller, request), Reply.Begun.class, Reply.Begun::load);
  }

  @Override
  public CompletableFuture<Void> putBlock(
      Caller caller, long load, String relation, int block, Provenance provenance, RowBlock rows) {
    return uploads
        .put(
            new Request.PlaceBlock(
                caller, load, relation, block, provenance, rows.types(), rows.rows()),
            rows)
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(Refusal.of(failure)))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<DatasetStatus> commitLoad(Caller caller, long load, long blocks) {
    Request request = new Request.CommitLoad(caller, load, blocks);
    return ask(request, Reply.Datasets.class, reply -> reply.statuses().getFirst());
  }

  @Override
  public CompletableFuture<Void> abortLoad(Caller caller, long load) {
    return order(new Request.AbortLoad(caller, load));
  }

  @Override
  public CompletableFuture<List<DatasetStatus>> datasets() {
    return ask(new Request.ListDatasets(), Reply.Datasets.class, Reply.Datasets::statuses);
  }

  @Override
  public CompletableFuture<Void> drop(Caller caller, String requestId, String dataset) {
    return order(new Request.Drop(caller, requestId, dataset));
  }

  @Override
  public CompletableFuture<QueryStatus> submit(Caller caller, QueryRequest request) {
    return ifSmall(request, () -> askStatus(new Request.Submit(caller, request)));
  }

  @Override
  public CompletableFuture<String> explain(QueryRequest request) {
    return ifSmall(
        request, () -> ask(new Request.Explain(request), Reply.Text.class, Reply.Text::text));
  }

  @Override
  public CompletableFuture<QueryStatus> status(long query) {
    return await(query, Duration.ZERO);
  }

  @Override
  public CompletableFuture<QueryStatus> await(long query, Duration patience) {
    return askStatus(new Request.Await(query, TimeUnit.NANOSECONDS.convert(patience)))
        .exceptionally(failure -> {
          Refusal refusal = Refusal.of(failure);
          throw refusal.kind() == Refusal.Kind.UNAVAILABLE && wasRunning.test(query)
              ? new Refusal(Refusal.Kind.STALLED, refusal.getMessage())
              : refusal;
        });
  }

  @Override
  public CompletableFuture<String> program(long query) {
    return ask(new Request.FindProgram(query), Reply.Text.class, Reply.Text::text);
  }

  @Override
  public CompletableFuture<List<QueryStatus>> queries() {
    return ask(new Request.ListQueries(), Reply.Queries.class, Reply.Queries::statuses);
  }

  @Override
  public CompletableFuture<QueryStatus> cancel(Caller caller, long query) {
    return askStatus(new Request.Cancel(caller, query));
  }

  @Override
  public CompletableFuture<Void> forget(Caller caller, long query) {
    return order(new Request.Forget(caller, query));
  }

  @Override
  public CompletableFuture<Answer> snapshot(long query) {
    return askAnswer(new Request.TakeSnapshot(query));
  }

  @Override
  public CompletableFuture<Answer> snapshot(long query, long sequence) {
    return askAnswer(new Request.FindSnapshot(query, sequence));
  }

  @Override
  public CompletableFuture<Answer> result(long query) {
    return askAnswer(new Request.FindResult(query));
  }

  @Override
  public CompletableFuture<Borrowed> read(Part part) {
    CompletableFuture<Borrowed> read = new CompletableFuture<>();
    var _ =
        storage
            .read(part)
            .whenComplete((borrowed, failure) -> {
              if (failure != null) {
                read.completeExceptionally(whyUnreadable(part, failure));
              } else if (!read.complete(borrowed)) {
                borrowed.close();
              }
            });
    return calls.within(READ_PATIENCE, "no node that has part of the answer can be reached", read);
  }

  @Override
  public List<NodeId> holders(Part part) {
    List<Orders.Replicas> placement = manifest.get().placement();
    if (part.partition() >= placement.size()) {
      return List.of();
    }
    Orders.Replicas replicas = placement.get(part.partition());
    return Stream.concat(Stream.of(replicas.owner()), replicas.followers().stream()).toList();
  }

  private Refusal whyUnreadable(Part part, Throwable failure) {
    return manifest.get().isDead(part.table())
        ? Refusal.notFound("these rows are gone: their snapshot or result expired, or was deleted")
        : Refusal.unavailable(Refusal.of(failure).getMessage());
  }

  private static <T> CompletableFuture<T> ifSmall(
      QueryRequest request, Supplier<CompletableFuture<T>> call) {
    long factBytes =
        request.facts().values().stream().flatMap(List::stream).mapToLong(b -> b.length).sum();
    if (request.program().length() + factBytes <= QueryRequest.MAX_BYTES) {
      return call.get();
    }
    return CompletableFuture.failedFuture(
        Refusal.badRequest(
            "a query's program and facts may take %d MiB; load larger relations into a data set"
                .formatted(QueryRequest.MAX_BYTES >> 20)));
  }

  private CompletableFuture<Void> order(Request request) {
    return calls.ask(request).thenAccept(_ -> {});
  }

  private CompletableFuture<QueryStatus> askStatus(Request request) {
    return ask(request, Reply.Queries.class, reply -> reply.statuses().getFirst());
  }

  private CompletableFuture<Answer> askAnswer(Request request) {
    return ask(request, Reply.Outputs.class, Reply.Outputs::answer);
  }

  private <R extends Reply, T> CompletableFuture<T> ask(
      Request request, Class<R> type, Function<R, T> content) {
    return calls.ask(request).thenApply(reply -> content.apply(type.cast(reply)));
  }
}
