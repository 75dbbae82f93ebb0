package org.accrete.client;

import static org.accrete.client.ClusterConnection.escape;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.accrete.client.api.AccessToken;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetDescription;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.LoadInfo;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.Provenance;
import org.accrete.client.api.QueryLimits;
import org.accrete.client.api.QueryProfile;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.RefreshStatus;
import org.accrete.client.api.SignInLink;
import org.accrete.client.api.SnapshotInfo;
import org.accrete.client.api.VersionInfo;
import org.accrete.client.api.ViewInfo;
import org.accrete.client.api.WhyReply;
import org.accrete.core.query.QueryState;
import org.jspecify.annotations.Nullable;

/**
 * A cluster, as its users see it. Every method blocks until some node has answered, and throws
 * {@link ClusterError} if the answer is a refusal or none comes. Safe for any thread.
 */
public final class Client {
  /** Longer than an election and a recovery together. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  /**
   * How long a node may hold a question about a running query; it answers at once at the end. The
   * first are short, or a silent node would keep a young query's answer waiting longer than the
   * cluster does.
   */
  private static final Duration FIRST_POLL = Duration.ofMillis(120);

  private static final Duration LONGEST_POLL = Duration.ofMillis(500);
  private static final int AGE_PER_POLL = 32;

  private final ClusterConnection connection;

  /**
   * Nothing is sent yet.
   *
   * @param addresses the {@code HOST:PORT} of at least one node
   * @param timeout how long to try before the first answer; three times as long afterwards
   */
  public Client(ClientTransport transport, List<String> addresses, Duration timeout) {
    connection = new ClusterConnection(transport, addresses, timeout);
  }

  public ClusterStatus cluster() {
    return connection.discoverNodes();
  }

  /** As {@link #cluster}, but without a quorum it fails at once, and names the missing nodes. */
  public ClusterStatus clusterNow() {
    return connection.statusNow();
  }

  /** Starts to move a node's partitions to the others. */
  public void drain(String node) {
    String path = "nodes/" + escape(node) + "/drain";
    connection.call(ApiRequest.post(path).ifMatch(version(path)).withNewId(), 0);
  }

  public AccessToken token(String analyst, @Nullable Integer days) {
    return token(new AccessToken.Request(analyst, days));
  }

  public AccessToken token(AccessToken.Request wanted) {
    return connection.call(ApiRequest.post("tokens", wanted).withNewId(), AccessToken.class);
  }

  public void revoke(AccessToken.Revoke which) {
    connection.call(ApiRequest.post("tokens/revoke", which).withNewId(), 0);
  }

  public QueryLimits limits() {
    return connection.call(ApiRequest.get("limits"), QueryLimits.class);
  }

  public QueryLimits setLimits(QueryLimits limits) {
    ApiRequest request = ApiRequest.post("limits", limits).ifMatch(version("limits"));
    return connection.call(request.withNewId(), QueryLimits.class);
  }

  /** A link that signs one browser in to the console, with this client's token. */
  public SignInLink invite() {
    return connection.call(ApiRequest.post("invitations"), SignInLink.class);
  }

  /** The whole console, as one HTML file. */
  public byte[] consolePage() {
    return connection.call(ApiRequest.get("console"), 0);
  }

  /** A load into the data set, which with {@code append} adds to the relations that it has. */
  public Loader load(String dataset, boolean append, ProgressListener progress) {
    return new Loader(
        connection,
        new Loader.Target(dataset, append, false, Optional.empty()),
        List.of(),
        progress);
  }

  /**
   * A load that takes the place of the snapshots that it brings, or else of its relations. It is
   * refused if they have changed since this version, which is empty if the data set does not exist.
   */
  public Loader replace(String dataset, Optional<String> version, ProgressListener progress) {
    return new Loader(
        connection, new Loader.Target(dataset, false, true, version), List.of(), progress);
  }

  /** Takes snapshots out of all of a simulation's relations, as they are now. */
  public DatasetInfo dropSnapshots(String dataset, String snapshots) {
    return replace(dataset, Optional.of(datasetVersion(dataset)), ProgressListener.NONE)
        .dropSnapshots(snapshots);
  }

  /** Everyone's running loads and the latest committed ones, newest first. */
  public List<LoadInfo> loads() {
    return connection.call(ApiRequest.get("loads"), LoadInfo.Listing.class).loads();
  }

  /** The id is in that list, and in the answer to the load's commit. */
  public LoadInfo loadStatus(String load) {
    return connection.call(ApiRequest.get("loads/" + escape(load)), LoadInfo.class);
  }

  /** Where the machines' time went in a load, or that of one node if that is given. */
  public LoadInfo.Profile loadProfile(String load, Optional<String> node) {
    return profile("loads/" + escape(load), node, LoadInfo.Profile.class);
  }

  /** Has the nodes write a data set to a new folder that they share. */
  public BackupApi.Manifest backUp(String dataset, String folder, ProgressListener progress) {
    return BackupWriter.write(connection, dataset, folder, progress);
  }

  public List<DatasetInfo> datasets() {
    return connection.call(ApiRequest.get("datasets"), DatasetInfo.Listing.class).datasets();
  }

  public DatasetInfo dataset(String name) {
    return connection.call(ApiRequest.get("datasets/" + escape(name)), DatasetInfo.class);
  }

  public DatasetDescription describe(String dataset) {
    return connection.call(
        ApiRequest.get("datasets/" + escape(dataset) + "/description").asCostly(),
        DatasetDescription.class);
  }

  /** Keeps the data set as it is now, and returns that version. */
  public String tag(String dataset, String tag) {
    String version = datasetVersion(dataset);
    connection.call(ApiRequest.post(tagPath(dataset, tag)).ifMatch(version).withNewId(), 0);
    return version;
  }

  public void untag(String dataset, String tag) {
    delete(ApiRequest.delete(tagPath(dataset, tag)).ifMatch(datasetVersion(dataset)));
  }

  private static String tagPath(String dataset, String tag) {
    return "datasets/" + escape(dataset) + "/tags/" + escape(tag);
  }

  /** Drops the data set as it is now. If it changes before the drop arrives, that is refused. */
  public void drop(String dataset) {
    delete(ApiRequest.delete("datasets/" + escape(dataset)).ifMatch(datasetVersion(dataset)));
  }

  /** Queries that are already reading the relation go on. */
  public void drop(String dataset, String relation) {
    delete(ApiRequest.delete(path(dataset, relation)).ifMatch(datasetVersion(dataset)));
  }

  /** The materialised views and indexes that are cached for a data set. */
  public List<ViewInfo> views(String dataset) {
    return connection
        .call(ApiRequest.get("datasets/" + escape(dataset) + "/views"), ViewInfo.Listing.class)
        .views();
  }

  /** Drops the view with this id, or "all". */
  public void dropViews(String dataset, String id) {
    ApiRequest request = ApiRequest.delete("datasets/" + escape(dataset) + "/views/" + escape(id));
    delete(id.equals("all") ? request.ifMatch(datasetVersion(dataset)) : request);
  }

  /** Some rows of a stored relation, as text. No query is run. */
  public DatasetInfo.Page firstRows(String dataset, String relation, int limit) {
    return page(path(dataset, relation), limit, DatasetInfo.Page.class);
  }

  /** Some rows of a complete query's output, as text. */
  public List<List<String>> firstRows(QueryStatus complete, String relation, int limit) {
    return page(path(complete.id()) + "/outputs/" + escape(relation), limit, OutputInfo.Page.class)
        .rows();
  }

  /**
   * The submission needs a request id of its own, or a repeated request would run it twice. One
   * that replaces relations replaces them as they are now, or not at all.
   */
  public QueryStatus submit(QuerySubmission submission) {
    Objects.requireNonNull(submission.requestId(), "a submission needs a request id");
    ApiRequest request = ApiRequest.post("queries", submission);
    return connection.call(
        versionReplacedBy(submission).map(request::ifMatch).orElse(request), QueryStatus.class);
  }

  public String explain(QuerySubmission submission) {
    return connection
        .call(ApiRequest.post("explain", submission).asCostly(), QuerySubmission.Explanation.class)
        .plan();
  }

  /**
   * Brings the data set's stale relations up to date, all at once or not at all. Returns when that
   * has ended, and until then shows the watcher how it is doing.
   */
  public RefreshStatus refresh(String dataset, Consumer<RefreshStatus> watcher) {
    connection.discoverNodes();
    RefreshStatus status =
        connection.call(ApiRequest.post(refreshPath(dataset)).withNewId(), RefreshStatus.class);
    ApiRequest poll =
        ApiRequest.get("refreshes/" + status.id() + "?wait=" + LONGEST_POLL.toMillis() / 1000.0)
            .heldFor(LONGEST_POLL);
    while (!status.state().ended()) {
      watcher.accept(status);
      status = connection.call(poll, RefreshStatus.class);
    }
    return status;
  }

  /** What a refresh would continue, and what it would compute whole. */
  public String explainRefresh(String dataset) {
    return connection
        .call(ApiRequest.get(refreshPath(dataset)).asCostly(), QuerySubmission.Explanation.class)
        .plan();
  }

  private static String refreshPath(String dataset) {
    return "datasets/" + escape(dataset) + "/refresh";
  }

  /** Newest first. */
  public List<QueryStatus> queries() {
    return connection.call(ApiRequest.get("queries"), QueryStatus.Listing.class).queries();
  }

  public QueryStatus status(String query) {
    return connection.call(ApiRequest.get(path(query)), QueryStatus.class);
  }

  /** Returns when the query has ended, and until then shows the watcher how it is doing. */
  public QueryStatus await(String query, Consumer<QueryStatus> watcher) {
    long startNanos = System.nanoTime();

    int turn = 0;
    for (long polls = 0; ; polls++) {
      // A cluster that answers late is asked less often.
      long fittingNanos =
          Math.max((System.nanoTime() - startNanos) / AGE_PER_POLL, connection.slack().toNanos());
      Duration hold =
          Duration.ofNanos(Math.clamp(fittingNanos, FIRST_POLL.toNanos(), LONGEST_POLL.toNanos()));
      ApiRequest poll =
          ApiRequest.get(path(query) + "?wait=" + hold.toMillis() / 1000.0).heldFor(hold);
      QueryStatus status = connection.call(poll, QueryStatus.class, turn);
      if (status.state().ended()) {
        return status;
      }

      watcher.accept(status);
      if (polls == 0) {
        // The one node that the user named may be the one that is lost.
        connection.discoverNodes();
      }
      if (status.state() == QueryState.STALLED) {
        // It may only look so from this node's side of a partition.
        turn++;
      }
    }
  }

  /** A query that has already ended stays as it is. */
  public QueryStatus cancel(String query) {
    return connection.call(ApiRequest.post(path(query) + "/cancel").withNewId(), QueryStatus.class);
  }

  public Provenance provenance(String query) {
    return connection.call(ApiRequest.get(path(query) + "/provenance"), Provenance.class);
  }

  /**
   * Why a fact holds in a complete query, or does not.
   *
   * @param waiter is given each query that the explanation needs, and returns once it has ended
   */
  public WhyReply why(String query, String fact, boolean unfolded, Consumer<String> waiter) {
    WhyReply.Request asked = new WhyReply.Request(UUID.randomUUID().toString(), fact, unfolded);
    ApiRequest request = ApiRequest.post(path(query) + "/why", asked).asCostly();
    while (true) {
      WhyReply reply = connection.call(request, WhyReply.class);
      if (reply.waitFor() == null) {
        return reply;
      }
      waiter.accept(reply.waitFor());
    }
  }

  public QueryProfile profile(String query) {
    return profile(query, Optional.empty());
  }

  /** The same, with the time of one node only if that is given. */
  public QueryProfile profile(String query, Optional<String> node) {
    return profile(path(query), node, QueryProfile.class);
  }

  private <T> T profile(String work, Optional<String> node, Class<T> type) {
    String target = work + "/profile" + node.map(name -> "?node=" + escape(name)).orElse("");
    return connection.call(ApiRequest.get(target).asCostly(), type);
  }

  /** Deletes an ended query, with its answer. */
  public void forget(String query) {
    delete(ApiRequest.delete(path(query)));
  }

  public SnapshotInfo snapshot(String query) {
    return connection.call(
        ApiRequest.post(path(query) + "/snapshots").asCostly(), SnapshotInfo.class);
  }

  /** One relation of a complete query's answer. */
  public ResultReader rows(QueryStatus complete, String relation) {
    return reader(complete.id(), relation, "", complete.outputs().get(relation));
  }

  /** One relation as a snapshot shows it. */
  public ResultReader rows(String query, SnapshotInfo snapshot, String relation) {
    String selector = "snapshot=" + snapshot.sequence() + "&";
    return reader(query, relation, selector, snapshot.outputs().get(relation));
  }

  private ResultReader reader(
      String query, String relation, String selector, @Nullable OutputInfo output) {
    if (output == null) {
      throw new ClusterError(
          ErrorResponse.Kind.NOT_FOUND, "query " + query + " shows no " + relation);
    }
    String path = path(query) + "/outputs/" + escape(relation) + "?format=block&" + selector;
    return new ResultReader(connection, path, output);
  }

  private static String path(String query) {
    return "queries/" + escape(query);
  }

  private static String path(String dataset, String relation) {
    return "datasets/" + escape(dataset) + "/relations/" + escape(relation);
  }

  private <T> T page(String path, int limit, Class<T> shape) {
    return connection.call(ApiRequest.get(path + "?limit=" + limit).asCostly(), shape);
  }

  private void delete(ApiRequest request) {
    connection.call(request.withNewId(), 0);
  }

  private Optional<String> versionReplacedBy(QuerySubmission submission) {
    try {
      return Optional.ofNullable(submission.saveAs())
          .filter(_ -> submission.replace())
          .map(this::datasetVersion);
    } catch (ClusterError error) {
      if (error.kind() != ErrorResponse.Kind.NOT_FOUND) {
        throw error;
      }
      return Optional.empty();
    }
  }

  private String datasetVersion(String dataset) {
    return version("datasets/" + escape(dataset) + "/version");
  }

  private String version(String path) {
    return connection.call(ApiRequest.get(path), VersionInfo.class).version();
  }
}
