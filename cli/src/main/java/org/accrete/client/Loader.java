package org.accrete.client;

import static org.accrete.client.Connection.escape;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.accrete.base.rows.RowSource;
import org.accrete.cluster.api.ClusterStatus;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.Load;
import org.accrete.cluster.api.Problem;
import org.accrete.cluster.api.Schema;
import org.accrete.workloads.Recipe;

/**
 * One load, spread over all nodes. It is all or nothing: nothing is seen before the commit. Blocks
 * are numbered and count once each, so what a lost node left unanswered is simply sent to another.
 */
public final class Loader {
  private static final int MOST_TASKS_AT_ONCE = 2048;

  /** One makes rows while the other waits for two disks. */
  private static final long TASKS_PER_WORKER = 2;

  private final Connection connection;
  private final String dataset;
  private final boolean append;
  private final Meter meter;
  private final AtomicLong blocks = new AtomicLong();
  private final AtomicInteger nextBlock = new AtomicInteger();
  private final AtomicLong rows = new AtomicLong();

  Loader(Connection connection, String dataset, boolean append, Meter meter) {
    this.connection = connection;
    this.dataset = dataset;
    this.append = append;
    this.meter = meter;
  }

  /** Reads the sources here, and sends their rows. Returning is the acknowledgement. */
  public Dataset upload(List<RowSource> sources) {
    connection.survey();
    List<Split> splits = Split.allOf(sources);
    String load =
        begin(sources.stream().map(source -> Schema.of(source.heading())).distinct().toList());
    Lanes lanes = lanes(splits.size());
    return finish(
        load, lanes, Parallel.threads(), job -> send(load, splits.get(job), lanes.of(job)));
  }

  /** Has the nodes make synthetic rows. */
  public Dataset generate(Recipe recipe) {
    return delegate(Request.post("sources/generated", recipe));
  }

  /** Has the nodes read files that all of them see, or of which they have equal copies. */
  public Dataset readOnNodes(Load.ServerFiles files) {
    try {
      return delegate(Request.post("sources/files", files));
    } catch (ClusterError error) {
      if (error.kind() != Problem.Kind.CONFLICT) {
        throw error;
      }
      Load.ServerFiles compared = new Load.ServerFiles(files.schema(), files.folder(), true);
      return new Loader(connection, dataset, append, meter)
          .delegate(Request.post("sources/files", compared));
    }
  }

  private Dataset delegate(Request describe) {
    ClusterStatus cluster = connection.survey();
    int workers =
        cluster.nodes().stream()
            .filter(node -> node.state() == ClusterStatus.State.UP)
            .mapToInt(ClusterStatus.Member::threads)
            .sum();
    Load.Source source = connection.call(describe.asCostly(), Load.Source.class);
    String load = begin(source.relations());
    Lanes lanes = lanes(source.tasks().size());
    return finish(
        load,
        lanes,
        Math.clamp(TASKS_PER_WORKER * workers, 1, MOST_TASKS_AT_ONCE),
        job -> store(Request.post(load + "/tasks", source.tasks().get(job)), lanes.of(job)));
  }

  /** Only for a load that has begun: until its first one, a cluster has no partitions. */
  private Lanes lanes(int jobs) {
    return new Lanes(jobs, connection.survey().partitions());
  }

  /** Returns the load's path. */
  private String begin(List<Schema> relations) {
    Load.Begin begin = new Load.Begin(UUID.randomUUID().toString(), dataset, append, relations);
    return "loads/" + escape(connection.call(Request.post("loads", begin), Load.class).id());
  }

  private Dataset finish(String load, Lanes lanes, int threads, IntConsumer job) {
    AtomicInteger done = new AtomicInteger();
    try {
      Parallel.forEach(
          lanes.abreast(),
          threads,
          number -> {
            job.accept(number);
            meter.update(rows.get(), (double) done.incrementAndGet() / lanes.jobs());
          });
    } catch (RuntimeException failure) {
      abandon(load, failure);
      throw failure;
    }
    Load.Commit commit = new Load.Commit(blocks.get());
    return connection.call(Request.post(load + "/commit", commit).asCostly(), Dataset.class);
  }

  private void send(String load, Split split, int turn) {
    String path = load + "/relations/" + escape(split.relation()) + "/blocks/";
    String provenance = "?split=" + split.number() + "&splits=" + split.source().splits();
    AtomicInteger blocksSent = new AtomicInteger();
    split.read(block -> {
      int number = nextBlock.getAndIncrement();
      store(
          Request.postBytes(path + number + provenance, block.encode()),
          turn + blocksSent.getAndIncrement());
    });
  }

  private void store(Request request, int turn) {
    Load.Receipt receipt = connection.call(request.asCostly(), Load.Receipt.class, turn);
    blocks.addAndGet(receipt.blocks());
    rows.addAndGet(receipt.rows());
  }

  /** Only frees disk space sooner: a load that is never committed is never seen. */
  private void abandon(String load, RuntimeException cause) {
    if (cause instanceof ClusterError error && error.kind() == Problem.Kind.UNAVAILABLE) {
      return;
    }
    try {
      connection.call(Request.delete(load), 0);
    } catch (ClusterError alsoFailed) {
      cause.addSuppressed(alsoFailed);
    }
  }
}
