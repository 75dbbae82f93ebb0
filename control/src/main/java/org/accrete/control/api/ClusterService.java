package org.accrete.control.api;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.core.storage.PartLease;
import org.accrete.core.table.Part;
import org.accrete.core.time.WorkPhases;

/**
 * What any node offers to clients. Safe for any thread, and never blocks.
 *
 * <p>Every future ends, at worst with a {@link Refusal}, and rides out a short change of leader. It
 * completes on the node's control thread, so whatever depends on it must be brief or move
 * elsewhere. Every call may be repeated, on any node, and takes effect once.
 */
public interface ClusterService {
  /** This service, for the calls that one request of a client leads to. */
  ClusterService from(Origin origin);

  /** Has the leader check the {@link Origin}'s token. */
  CompletableFuture<Void> admit();

  /** What a change of this must name in its {@link Origin}. */
  CompletableFuture<Long> version(Versioned subject);

  CompletableFuture<ClusterReport> cluster();

  /** Moves a node's partitions to the others, or stops doing so. For the operator. */
  CompletableFuture<Void> drain(Caller caller, NodeId node, boolean draining);

  /** The date by most hosts' clocks, in milliseconds. */
  CompletableFuture<Long> date();

  CompletableFuture<ClusterPolicy> policy();

  /** The policy as this node last heard it. Empty until the node has joined. */
  Optional<ClusterPolicy> knownPolicy();

  /**
   * For the operator. Ceilings apply at once to running queries' time, and to their next stages.
   */
  CompletableFuture<ClusterPolicy> changePolicy(Caller caller, PolicyChange change);

  /** Returns the load's id. Nothing of it is visible before {@link #commitLoad}. */
  CompletableFuture<Long> beginLoad(Caller caller, LoadRequest request);

  /** As {@link #beginLoad}, in place of the snapshots that it brings, or else of its relations. */
  CompletableFuture<Long> beginReplacement(Caller caller, LoadRequest request);

  /** Begins a load that has no blocks, and whose commit takes these snapshots out. */
  CompletableFuture<Long> beginSnapshotDrop(
      Caller caller, String requestId, String dataset, SnapshotList snapshots);

  /**
   * Stores some rows on two hosts. Each block becomes one part, so 100,000 to a million rows suit
   * it. Blocks are best sent to all nodes in turn, a few at a time to each.
   *
   * @param block not negative, and the block's own within its relation; gaps are allowed
   */
  default CompletableFuture<Void> putBlock(
      Caller caller, long load, String relation, int block, RowBlock rows) {
    return writeBlock(caller, load, relation, block, rows).thenCompose(WrittenBlock::recorded);
  }

  /** The same in two steps, so that a reader can go on while the leader records the block. */
  CompletableFuture<WrittenBlock> writeBlock(
      Caller caller, long load, String relation, int block, RowBlock rows);

  /**
   * Makes the whole load visible. Success is the acknowledgement.
   *
   * @param blocks how many different blocks were put, in all relations together
   */
  CompletableFuture<DatasetStatus> commitLoad(Caller caller, long load, long blocks);

  /**
   * Takes no more blocks, and begins to cluster them. Repeat it until that ends, and then commit.
   */
  CompletableFuture<ClusteringStatus> closeLoad(Caller caller, long load, long blocks);

  /** Of anyone's load. Only its owner is told why one has failed. */
  CompletableFuture<LoadStatus> loadStatus(Caller caller, long load);

  /** The running loads and the latest committed ones, oldest first. */
  CompletableFuture<List<LoadStatus>> loads(Optional<String> dataset, LongConsumer reserve);

  /** Says how much of a load has been stored, from 0 to 1, for those who watch it. */
  CompletableFuture<Void> noteStored(Caller caller, long load, double done);

  CompletableFuture<Void> abortLoad(Caller caller, long load);

  /** {@code reserve} hears, on any thread, how large the listing is growing, and may refuse. */
  CompletableFuture<List<DatasetStatus>> datasets(LongConsumer reserve);

  default CompletableFuture<List<DatasetStatus>> datasets() {
    return datasets(_ -> {});
  }

  /** One data set, or a tag of one. Every call that only reads takes {@code DATASET@TAG} too. */
  CompletableFuture<DatasetStatus> dataset(String name, LongConsumer reserve);

  /** Oldest first. */
  CompletableFuture<List<DatasetStatus.TagStatus>> tags(String dataset);

  /** Keeps the data set as it is now, without copying it. */
  CompletableFuture<Void> tag(Caller caller, String requestId, String dataset, String tag);

  CompletableFuture<Void> untag(Caller caller, String requestId, String dataset, String tag);

  /** The relations of one data set. Unlike a listing, this counts no rows. */
  CompletableFuture<List<RelationSchema>> schemas(String dataset);

  /** The saves that made some of a data set's relations, oldest first. */
  CompletableFuture<List<Save>> saves(String dataset);

  /** How the save of this version was made, for as long as one of its relations is kept. */
  CompletableFuture<Recipe> recipe(long version);

  /** Adds a recipe to a load that restores a backup. */
  CompletableFuture<Void> restoreRecipe(Caller caller, RestoredRecipe restored);

  /** Where a data set's snapshots came from, if that is known. */
  CompletableFuture<Optional<SimulationRecord>> simulation(String dataset);

  /** Queries that already use the data set go on. */
  CompletableFuture<Void> drop(Caller caller, String requestId, String dataset);

  /** As {@link #drop}, for one relation. A data set goes with its last one. */
  CompletableFuture<Void> dropRelation(
      Caller caller, String requestId, String dataset, String relation);

  /** Drops one of the tables that are cached for a data set, or else all. No answer changes. */
  CompletableFuture<Void> dropViews(
      Caller caller, String requestId, String dataset, Optional<Long> id);

  /**
   * A stored relation's parts as they are now. They can be read until it is dropped or replaced.
   */
  CompletableFuture<QueryResult.Relation> storedRelation(
      String dataset, String relation, Optional<String> numbering);

  /**
   * Keeps a data set's present parts readable until {@link #endBackup}, unless they are dropped.
   */
  CompletableFuture<BackupFacts> beginBackup(Caller caller, String requestId, String dataset);

  CompletableFuture<Void> endBackup(Caller caller, String requestId);

  CompletableFuture<QueryReport> submit(Caller caller, QueryRequest request);

  /**
   * Makes this node's refusal of a submission hold for all its copies, and fails with it. If a copy
   * has been accepted already, gives that query instead.
   */
  CompletableFuture<QueryReport> refuseSubmission(Caller caller, String requestId, Refusal why);

  /** The plan as text, given the data set's statistics and the indexes kept so far. */
  CompletableFuture<String> explain(Caller caller, QueryRequest request);

  /** Begins to bring the data set's stale relations up to date. */
  CompletableFuture<RefreshReport> refresh(Caller caller, String requestId, String dataset);

  /** Completes when the refresh has ended, or the time has passed. */
  CompletableFuture<RefreshReport> awaitRefresh(long id, Duration timeout);

  /** How one of the data set's recipes would be run again. */
  CompletableFuture<String> explainRefresh(Caller caller, String dataset, long recipe);

  CompletableFuture<QueryReport> status(long query);

  /** Answers as soon as the query has ended, or else after {@code timeout} (a minute at most). */
  CompletableFuture<QueryReport> await(long query, Duration timeout);

  /** What each rule has cost so far. */
  CompletableFuture<Profile> profile(long query);

  CompletableFuture<Timeline> timeline(long query);

  CompletableFuture<WorkPhases> phases(long query);

  /** Asks all nodes, or only one, where their time went in the phases of a query or a load. */
  CompletableFuture<TimeAnswers> timeIn(WorkPhases work, Optional<NodeId> only);

  /** A query as it was submitted, whatever its state, without its blocks of facts. */
  CompletableFuture<QueryRequest> submission(long query);

  /** The stored relations on which a query's answer depends, at the versions that it read. */
  CompletableFuture<QueryInputs> inputs(long query);

  /** Oldest first, without the details of their stages. */
  CompletableFuture<List<QueryReport>> queries(LongConsumer reserve);

  default CompletableFuture<List<QueryReport>> queries() {
    return queries(_ -> {});
  }

  /** A query that has already ended stays as it is. */
  CompletableFuture<QueryReport> cancel(Caller caller, long query);

  /** Deletes a query that has ended, with its result. Deleting one that is gone succeeds. */
  CompletableFuture<Void> forget(Caller caller, long query);

  /** The outputs so far, or the final ones if the query is complete. */
  CompletableFuture<QueryResult> snapshot(Caller caller, long query);

  /** A snapshot that the operator takes. */
  default CompletableFuture<QueryResult> snapshot(long query) {
    return snapshot(Caller.OPERATOR, query);
  }

  /** A snapshot that was taken in the last two minutes, or the final one. */
  CompletableFuture<QueryResult> snapshot(long query, long sequence);

  /** The final outputs. Refused as {@code FAILED} unless the query is complete. */
  CompletableFuture<QueryResult> result(long query);

  /** Is refused as a request for the final outputs, or for that snapshot, would be. */
  CompletableFuture<Void> checkResult(long query, Optional<Long> snapshot);

  /** One part of an {@link QueryResult}, as a table file. Close it after use. */
  CompletableFuture<PartLease> read(Part part);

  /**
   * What {@link #read} gave failed a checksum. The next read gives another copy, or a checked one.
   */
  void suspect(Part part);

  /** The live nodes at which {@link #read} needs no copying, as far as this node knows. */
  List<NodeId> holders(Part part);
}
