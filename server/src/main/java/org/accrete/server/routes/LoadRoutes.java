package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.Schema;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.ClusteringStatus;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.WrittenBlock;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.server.http.RequestHeap;
import org.accrete.workloads.GeneratorSpec;

/** Loads: rows that clients send, and rows that this node reads or generates itself. */
final class LoadRoutes {
  /** For compiling a schema, listing files, and a reply of some 100,000 tasks. */
  private static final int SOURCE_HEAP_BYTES = 36 << 20;

  private static final int MOST_UNRECORDED_BLOCKS = 8;
  private static final int MOST_TASKS_IN_A_BATCH = 64;

  private final ClusterService service;
  private final ClusterRoutes cluster;
  private final LoadTaskPlanner tasks;
  private final RecipeBackups recipes;
  private final ProgramCompiler compiler;
  private final ConcurrencyLimit limit;

  /** To learn what a task needs, a file's footer may be read, before any heap is reserved. */
  private final ConcurrencyLimit measuring;

  LoadRoutes(
      ClusterService service,
      ClusterRoutes cluster,
      ProgramCompiler compiler,
      LocalNode localNode) {
    this.compiler = compiler;
    this.service = service;
    this.cluster = cluster;
    tasks = new LoadTaskPlanner(localNode.self(), localNode.allowedFolders());
    recipes = new RecipeBackups(service, localNode.allowedFolders());
    limit = new ConcurrencyLimit(2 * localNode.threads());
    measuring = new ConcurrencyLimit(localNode.threads(), 2);
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("POST", "/api/v1/loads", this::begin);
    routeTable.add("POST", "/api/v1/datasets/{dataset}/snapshot-drops", this::beginSnapshotDrop);
    routeTable.add(
        "POST",
        "/api/v1/loads/{load}/relations/{relation}/blocks/{block}",
        request -> recording(written -> inTurn(request, () -> put(request, written))));
    routeTable.add("POST", "/api/v1/loads/{load}/tasks", this::runTask);
    routeTable.add("POST", "/api/v1/loads/{load}/task-batches", this::runTasks);
    routeTable.add("POST", "/api/v1/loads/{load}/close", this::close);
    routeTable.add("POST", "/api/v1/loads/{load}/commit", this::commit);
    routeTable.add("DELETE", "/api/v1/loads/{load}", this::abort);
    addSource(routeTable, "generated", this::planGenerator);
    addSource(routeTable, "files", request -> tasks.plan(request.json(LoadApi.ServerFiles.class)));
    addSource(
        routeTable, "simulation", request -> tasks.plan(request.json(LoadApi.Simulation.class)));
    addSource(routeTable, "backup", this::planRestore);
    routeTable.add("POST", "/api/v1/sources/checks", this::check);
  }

  private static void addSource(RouteTable routeTable, String kind, RouteTable.Action plan) {
    routeTable.add(
        "POST",
        "/api/v1/sources/" + kind,
        request -> {
          request.room().await(SOURCE_HEAP_BYTES);
          return plan.run(request);
        });
  }

  private LoadApi.Source planGenerator(RouteRequest request) {
    GeneratorSpec spec = request.json(GeneratorSpec.class);
    request.room().await(SOURCE_HEAP_BYTES + 2 * spec.heapBytes());
    return tasks.plan(spec);
  }

  private LoadApi.Source planRestore(RouteRequest request) {
    BackupApi.Restore restore = request.json(BackupApi.Restore.class);
    return recipes.withTasks(tasks.plan(restore), restore.folder());
  }

  private Object check(RouteRequest request) {
    tasks.reader().check(request.json(LoadApi.Task.class));
    return RouteTable.DONE;
  }

  private LoadApi begin(RouteRequest request) {
    LoadApi.Begin begin = request.longJson(LoadApi.Begin.class);
    cluster.mustHaveFormed();
    List<RelationSchema> schemas =
        begin.relations().stream().map(Schema::toRelationSchema).toList();
    LoadRequest load =
        new LoadRequest(
            begin.requestId(),
            begin.dataset(),
            schemas,
            begin.append(),
            Objects.requireNonNullElse(begin.clusterBy(), List.of()),
            Boolean.TRUE.equals(begin.repeatable()),
            Schema.originOf(begin.relations()),
            Schema.keysOf(begin.relations()),
            Optional.empty(),
            BackupContents.tagsOf(begin.relations()),
            begin.append() ? Map.of() : Schema.historiesOf(begin.relations()));
    Origin origin = request.origin().withRequestId(begin.requestId());
    if (!Boolean.TRUE.equals(begin.replace())) {
      return new LoadApi(
          Long.toString(await(service.from(origin).beginLoad(request.caller(), load))));
    } else if (begin.append()) {
      throw Refusal.badRequest("a load either appends or replaces; leave one of the two out");
    }
    return new LoadApi(
        Long.toString(await(service.from(origin).beginReplacement(request.caller(), load))));
  }

  private LoadApi beginSnapshotDrop(RouteRequest request) {
    LoadApi.SnapshotDrop drop = request.json(LoadApi.SnapshotDrop.class);
    return new LoadApi(
        Long.toString(
            await(
                service
                    .from(request.origin().withRequestId(drop.requestId()))
                    .beginSnapshotDrop(
                        request.caller(),
                        drop.requestId(),
                        request.text("dataset"),
                        SnapshotList.parse(drop.snapshots())))));
  }

  /** The leader hears of a request's blocks together, while the next request has the place. */
  private static <T> T recording(Function<List<WrittenBlock>, T> write) {
    List<WrittenBlock> written = new ArrayList<>();
    List<CompletableFuture<Void>> records;
    T receipt;
    try {
      receipt = write.apply(written);
    } finally {
      records = written.stream().map(WrittenBlock::recorded).toList();
    }
    records.forEach(Futures::await);
    return receipt;
  }

  private LoadApi.Receipt inTurn(RouteRequest request, Supplier<LoadApi.Receipt> write) {
    return limit.runInBackground(request.caller(), write);
  }

  private LoadApi.Receipt put(RouteRequest request, List<WrittenBlock> written) {
    RequestHeap.Room room = request.room();
    // The file's list of symbols takes about as much again as the dictionary.
    SymbolDictionary symbols = new SymbolDictionary(more -> room.resize(room.bytes() + 2 * more));
    RowBlock rows = RowBlock.decodeInput(request.body(), symbols);
    int block = (int) request.number("block", 0, Integer.MAX_VALUE);
    written.add(write(request, request.text("relation"), block, rows));
    return new LoadApi.Receipt(1, rows.rows(), null);
  }

  private LoadApi.Receipt runTask(RouteRequest request) {
    LoadApi.Task task = request.json(LoadApi.Task.class);
    return recording(written -> run(request, task, written));
  }

  private LoadApi.BatchReceipt runTasks(RouteRequest request) {
    List<LoadApi.Task> tasks = request.json(LoadApi.TaskBatch.class).tasks();
    if (tasks.size() > MOST_TASKS_IN_A_BATCH) {
      throw Refusal.badRequest(
          "a batch may hold %d tasks, and this one has %d; send more batches"
              .formatted(MOST_TASKS_IN_A_BATCH, tasks.size()));
    }
    return recording(written ->
        new LoadApi.BatchReceipt(tasks.stream().map(task -> run(request, task, written)).toList()));
  }

  private LoadApi.Receipt run(RouteRequest request, LoadApi.Task task, List<WrittenBlock> written) {
    if (RecipeBackups.isOwn(task)) {
      return recipes.restore(request, task, compiler);
    }
    long generatorBytes = LoadTaskReader.generatorBytes(task);
    request.room().await(Math.max(request.room().bytes(), 2 * generatorBytes));
    LoadTaskReader.Split split = tasks.reader().open(task);
    request.room().await(measuring.run(request.caller(), split::heapBytes) + generatorBytes);
    return inTurn(request, () -> read(request, split, written));
  }

  private LoadApi.Receipt read(
      RouteRequest request, LoadTaskReader.Split split, List<WrittenBlock> written) {
    AtomicInteger blocks = new AtomicInteger();
    AtomicLong rows = new AtomicLong();
    split.read(block -> {
      if (blocks.get() == split.mostBlocks()) {
        throw Refusal.badRequest(
            "a file of " + split.relation() + " is too large to read in one piece; split it");
      }
      int number = split.firstBlock() + blocks.getAndIncrement();
      written.add(write(request, split.relation(), number, block.requireShortSymbols()));
      if (written.size() > MOST_UNRECORDED_BLOCKS) {
        await(written.removeFirst().recorded());
      }
      rows.addAndGet(block.rows());
    });
    int first = split.firstBlock() / LoadTask.BLOCKS_PER_SPLIT;
    List<String> further =
        IntStream.range(1, Math.ceilDiv(blocks.get(), LoadTask.BLOCKS_PER_SPLIT))
            .mapToObj(next -> splitName(split.relation(), first + next))
            .toList();
    return new LoadApi.Receipt(
        blocks.get(),
        rows.get(),
        splitName(split.relation(), first),
        further.isEmpty() ? null : further);
  }

  private static String splitName(String relation, int split) {
    return relation + "/" + split;
  }

  private WrittenBlock write(RouteRequest request, String relation, int block, RowBlock rows) {
    return await(service.writeBlock(request.caller(), request.id("load"), relation, block, rows));
  }

  private LoadApi.Clustering close(RouteRequest request) {
    long blocks = request.json(LoadApi.Commit.class).blocks();
    ClusteringStatus status =
        await(
            service.from(request.origin()).closeLoad(request.caller(), request.id("load"), blocks));
    return new LoadApi.Clustering(
        status.ended(),
        splitsOf(status.lostBlocks()),
        status.lostBlocks(),
        splitsOf(status.slowBlocks()),
        status.done());
  }

  private static List<String> splitsOf(Map<String, List<Integer>> blocks) {
    Set<String> splits = new TreeSet<>();
    blocks.forEach((relation, numbers) ->
        numbers.forEach(
            block -> splits.add(splitName(relation, block / LoadTask.BLOCKS_PER_SPLIT))));
    return List.copyOf(splits);
  }

  private DatasetInfo commit(RouteRequest request) {
    long blocks = request.json(LoadApi.Commit.class).blocks();
    return ClusterResponses.dataset(
        await(
            service
                .from(request.origin())
                .commitLoad(request.caller(), request.id("load"), blocks)));
  }

  private Object abort(RouteRequest request) {
    await(service.from(request.origin()).abortLoad(request.caller(), request.id("load")));
    return RouteTable.DONE;
  }
}
