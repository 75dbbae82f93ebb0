package org.accrete.client;

import static org.accrete.client.ClusterConnection.escape;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.Schema;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.workloads.GeneratorSpec;
import org.jspecify.annotations.Nullable;

/**
 * One load, spread over all nodes. It is all or nothing: nothing is seen before the commit. Blocks
 * are numbered and count once each, so what a lost node left unanswered is simply sent to another.
 */
public final class Loader {

  private static final int FEW_RELATIONS = 16;

  /** Where the rows go. {@code version} is that on which a replacement was decided. */
  record Target(String dataset, boolean append, boolean replace, Optional<String> version) {}

  /** A request that stores rows, and the nodes that can take it. */
  private record Task(ClusterConnection nodes, ApiRequest request) {}

  /** Tasks, the nodes that can run them, and how many workers those have. */
  private record Share(ClusterConnection nodes, List<LoadApi.Task> tasks, int workers) {}

  /** Numbered jobs, of which so many run at once. Each says how many of the splits it stored. */
  private record Jobs(int count, int splits, int threads, IntUnaryOperator job) {}

  private final ClusterConnection connection;
  private final Target target;
  private final List<String> clusterBy;
  private final ProgressListener progress;
  private final AtomicLong blocks = new AtomicLong();
  private final AtomicLong rows = new AtomicLong();
  private final AtomicInteger repeats = new AtomicInteger();
  private final Map<String, Task> tasksBySplit = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable ClusterError> abortedFor = new AtomicReference<>();

  Loader(
      ClusterConnection connection,
      Target target,
      List<String> clusterBy,
      ProgressListener progress) {
    this.connection = connection;
    this.target = target;
    this.clusterBy = clusterBy;
    this.progress = progress;
  }

  /** This load, with each relation stored as an index by the first of these columns that it has. */
  public Loader clusteredBy(List<String> columns) {
    return new Loader(connection, target, columns, progress);
  }

  /** Reads the sources here, and sends their rows. Returning is the acknowledgement. */
  public DatasetInfo upload(List<RowSource> sources) {
    return upload(sources, Optional.empty());
  }

  /** The same, for rows that may be a simulation's snapshots. */
  public DatasetInfo upload(List<RowSource> sources, Optional<SimulationLoad> simulation) {
    connection.discoverNodes();
    BlockUpload upload = new BlockUpload(SourceSplit.allOf(sources));
    List<Schema> relations =
        Schema.of(RelationSchema.distinct(sources.stream().map(RowSource::schema)), simulation);
    String load = begin(relations, upload.isWorthRepeating(relations.size()));
    IntUnaryOperator send =
        split -> {
          upload.send(load, split, (request, turn) -> store(new Task(connection, request), turn));
          return 1;
        };
    return finish(
        load,
        () ->
            storeAll(
                load,
                List.of(new Jobs(upload.splits(), upload.splits(), ParallelJobs.threads(), send)),
                status -> upload.sendAgain(load, status.lostBlockNumbers(), connection::call)));
  }

  /** Has the nodes make synthetic rows. */
  public DatasetInfo generate(GeneratorSpec spec) {
    return runOnNodes(describe("sources/generated", spec));
  }

  /** Has the nodes read files that all of them see, or of which they have equal copies. */
  public DatasetInfo readOnNodes(LoadApi.ServerFiles files, Consumer<String> leftOut) {
    LoadApi.ServerFiles compared = new LoadApi.ServerFiles(files.schema(), files.folder(), true);
    LoadApi.Source source = describe("sources/files", files);
    source.leftOut().forEach(leftOut);
    return readOnNodes(source, () -> describe("sources/files", compared));
  }

  /** Has each node read its own files. The load fails rather than leave out a node's. */
  public DatasetInfo readOnEachNode(LoadApi.ServerFiles files, Consumer<String> leftOut) {
    EachNodeSources found = EachNodeSources.find(connection, files);
    // A new cluster's first load waits here for the nodes that it expects.
    String load = begin(found.relations(), true);
    if (abandoningOnFailure(load, () -> storeFromEveryNode(load, found))) {
      found.leftOut().forEach(leftOut);
      return commit(load);
    }
    abort(load);
    return new Loader(connection, target, clusterBy, progress).readOnEachNode(files, leftOut);
  }

  /** False if a node has joined whose files the load would lack. */
  private boolean storeFromEveryNode(String load, EachNodeSources found) {
    if (!found.newcomers().isEmpty()) {
      return false;
    }
    List<Share> shares = new ArrayList<>();
    for (ClusterStatus.Member node : found.nodes()) {
      List<LoadApi.Task> tasks = found.sources().get(shares.size()).tasks();
      shares.add(new Share(connection.onlyTo(node.id()), tasks, node.threads()));
    }
    storeShares(load, shares);
    return found.newcomers().stream().noneMatch(found::hasFiles);
  }

  /**
   * Has the nodes read a simulation's output. Empty if every selected snapshot is to be skipped.
   */
  public Optional<DatasetInfo> readOnNodes(LoadApi.Simulation simulation) {
    String path = "sources/simulation";
    LoadApi.Source source = describe(path, simulation);
    if (!source.relations().isEmpty()) {
      return Optional.of(
          readOnNodes(source, () -> describe(path, simulation.comparingEveryByte())));
    }
    // Perhaps only the planning node lacks the new snapshots.
    List<LoadApi.Task> checks = source.tasks();
    ParallelJobs.forEach(
        checks.size(),
        ParallelJobs.threads(),
        job -> connection.call(ApiRequest.post("sources/checks", checks.get(job)).asCostly(), job));
    return Optional.empty();
  }

  /** Has the nodes read a backup. */
  public DatasetInfo restore(String folder) {
    return runOnNodes(describe("sources/backup", new BackupApi.Restore(folder)));
  }

  DatasetInfo dropSnapshots(String snapshots) {
    connection.discoverNodes();
    var drop = new LoadApi.SnapshotDrop(UUID.randomUUID().toString(), snapshots);
    String load =
        begin(ApiRequest.post("datasets/" + escape(target.dataset()) + "/snapshot-drops", drop));
    return finish(load, () -> storeAll(load, List.of(), _ -> {}));
  }

  private DatasetInfo readOnNodes(
      LoadApi.Source source, Supplier<LoadApi.Source> comparingEveryByte) {
    try {
      return runOnNodes(source);
    } catch (ClusterError error) {
      if (error.kind() != ErrorResponse.Kind.CONFLICT) {
        throw error;
      }
      return new Loader(connection, target, clusterBy, progress)
          .runOnNodes(comparingEveryByte.get());
    }
  }

  private LoadApi.Source describe(String path, Object request) {
    connection.discoverNodes();
    return connection.call(ApiRequest.post(path, request).asCostly(), LoadApi.Source.class);
  }

  private DatasetInfo runOnNodes(LoadApi.Source source) {
    ClusterStatus cluster = connection.discoverNodes();
    int workers =
        cluster.nodes().stream()
            .filter(node -> node.state() == ClusterStatus.State.UP && !cluster.spares(node))
            .mapToInt(ClusterStatus.Member::threads)
            .sum();
    String load = begin(source.relations(), isWorthRepeating(source));
    return finish(
        load, () -> storeShares(load, List.of(new Share(connection, source.tasks(), workers))));
  }

  /**
   * Repeatable blocks save a copy, but must all be clustered, with a task for each partition. For
   * many relations of one split each, that costs far more than the copy.
   */
  private static boolean isWorthRepeating(LoadApi.Source source) {
    int relations = source.relations().size();
    return relations <= FEW_RELATIONS || source.tasks().size() >= 2 * relations;
  }

  private void storeShares(String load, List<Share> shares) {
    List<Jobs> groups = shares.stream().map(share -> jobsOf(load, share)).toList();
    int threads = groups.stream().mapToInt(Jobs::threads).sum();
    boolean anyNodeWillDo = shares.stream().allMatch(share -> share.nodes() == connection);
    storeAll(
        load,
        groups,
        status -> {
          List<String> splits = new ArrayList<>(status.lostSplits());
          if (anyNodeWillDo && status.slowSplits() != null) {
            splits.addAll(status.slowSplits());
          }
          runAgain(splits, threads);
        });
  }

  private Jobs jobsOf(String load, Share share) {
    RemoteTasks tasks = new RemoteTasks(share.nodes(), load, share.tasks(), share.workers());
    return new Jobs(
        tasks.batches(),
        share.tasks().size(),
        tasks.atOnce(),
        batch ->
            tasks.run(
                batch, (request, receipt) -> count(new Task(share.nodes(), request), receipt)));
  }

  /** Returns the load's path. */
  private String begin(List<Schema> relations, boolean repeatable) {
    LoadApi.Begin begin =
        new LoadApi.Begin(
            UUID.randomUUID().toString(),
            target.dataset(),
            target.append(),
            relations,
            clusterBy,
            repeatable,
            target.replace());
    return begin(ApiRequest.post("loads", begin));
  }

  private String begin(ApiRequest request) {
    return "loads/"
        + escape(
            connection
                .call(target.version().map(request::ifMatch).orElse(request), LoadApi.class)
                .id());
  }

  private DatasetInfo finish(String load, Runnable store) {
    abandoningOnFailure(
        load,
        () -> {
          store.run();
          return true;
        });
    return commit(load);
  }

  private boolean abandoningOnFailure(String load, BooleanSupplier work) {
    try {
      return work.getAsBoolean();
    } catch (RuntimeException failure) {
      if (abortedFor.get() == null) {
        abandon(load, failure);
      }
      throw failure;
    }
  }

  private void storeAll(String load, List<Jobs> groups, Consumer<LoadApi.Clustering> replaceLost) {
    int total = groups.stream().mapToInt(Jobs::splits).sum();
    AtomicInteger done = new AtomicInteger();
    AtomicBoolean failed = new AtomicBoolean();
    StoredFraction stored = new StoredFraction(connection, load);
    ParallelJobs.forEach(
        groups.size(),
        groups.size(),
        group -> {
          Jobs jobs = groups.get(group);
          try {
            ParallelJobs.forEach(
                jobs.count(),
                jobs.threads(),
                number -> {
                  if (!failed.get()) {
                    int splits = runJob(load, jobs.job(), number);
                    double fraction = (double) done.addAndGet(splits) / total;
                    stored.update(fraction);
                    progress.update(rows.get(), fraction);
                  }
                });
          } catch (RuntimeException failure) {
            failed.set(true);
            throw failure;
          }
        });
    awaitClustering(load, replaceLost);
  }

  private DatasetInfo commit(String load) {
    ApiRequest commit = ApiRequest.post(load + "/commit", new LoadApi.Commit(blocks.get()));
    return connection.call(commit.withNewId().asCostly(), DatasetInfo.class);
  }

  /**
   * The first job that the cluster fails aborts the load at once. Otherwise those that wait for
   * their turn at a node would each take as long again to fail.
   */
  private int runJob(String load, IntUnaryOperator job, int number) {
    try {
      return job.applyAsInt(number);
    } catch (ClusterError error) {
      if (error.kind() == ErrorResponse.Kind.FAILED && abortedFor.compareAndSet(null, error)) {
        abandon(load, error);
      }
      throw Objects.requireNonNullElse(abortedFor.get(), error);
    }
  }

  /** A node that is lost meanwhile takes its blocks with it, so they are made again. */
  private void awaitClustering(String load, Consumer<LoadApi.Clustering> replaceLost) {
    ApiRequest close =
        ApiRequest.post(load + "/close", new LoadApi.Commit(blocks.get())).asCostly();
    LoadApi.Clustering status = connection.call(close, LoadApi.Clustering.class);
    while (!status.ended()) {
      Optional.ofNullable(status.progress()).ifPresent(progress::clustered);
      replaceLost.accept(status);
      status = connection.call(close, LoadApi.Clustering.class);
    }
  }

  private void runAgain(List<String> splits, int threads) {
    ParallelJobs.forEach(
        splits.size(),
        threads,
        job -> {
          Task task = Objects.requireNonNull(tasksBySplit.get(splits.get(job)));
          task.nodes().call(task.request(), repeats.getAndIncrement());
        });
  }

  private void store(Task task, int turn) {
    count(task, task.nodes().call(task.request(), LoadApi.Receipt.class, turn));
  }

  private void count(Task task, LoadApi.Receipt receipt) {
    blocks.addAndGet(receipt.blocks());
    rows.addAndGet(receipt.rows());
    if (receipt.split() != null) {
      tasksBySplit.put(receipt.split(), task);
    }
    if (receipt.furtherSplits() != null) {
      receipt.furtherSplits().forEach(split -> tasksBySplit.put(split, task));
    }
  }

  /** Only frees disk space sooner: a load that is never committed is never seen. */
  private void abandon(String load, RuntimeException cause) {
    if (cause instanceof ClusterError error && error.kind() == ErrorResponse.Kind.UNAVAILABLE) {
      return;
    }
    try {
      abort(load);
    } catch (ClusterError alsoFailed) {
      cause.addSuppressed(alsoFailed);
    }
  }

  private void abort(String load) {
    connection.call(ApiRequest.delete(load).withNewId(), 0);
  }
}
