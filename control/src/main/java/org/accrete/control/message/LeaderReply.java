package org.accrete.control.message;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.BackupFacts;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusteringStatus;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.LoadStatus;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.Profile;
import org.accrete.control.api.QueryInputs;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.RefreshReport;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Save;
import org.accrete.control.api.Timeline;
import org.accrete.control.state.LoadEntry;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.time.WorkPhases;
import org.accrete.runtime.port.DealtTask;
import org.accrete.runtime.port.PassTask;
import org.accrete.runtime.port.RunDirectory;

/** The leader's answer to a {@link LeaderRequest}. */
public sealed interface LeaderReply {
  /** The leader has the request, so keep waiting. */
  record Working() implements LeaderReply {}

  /** A message may quote a program, whose author would then choose its length. */
  record Refused(Refusal.Kind kind, String message) implements LeaderReply {
    private static final int LONGEST_MESSAGE = 64 << 10;

    public Refused {
      message = NameLimit.shortened(message, LONGEST_MESSAGE);
    }
  }

  record Done() implements LeaderReply {}

  record Version(long version) implements LeaderReply {}

  record WallTime(long millis) implements LeaderReply {}

  record Cluster(ClusterReport status) implements LeaderReply {}

  record Begun(long load) implements LeaderReply {}

  /**
   * Where a block goes.
   *
   * @param highestTicket sampled rows with higher tickets can no longer enter the table's sample
   * @param holdersVersion to be sent back with the block's record
   * @param isRemake whether the load has the block already, and wants it on the asking node too
   * @param furtherPartitions those in which that node may place the relation's next blocks without
   *     asking, if any
   */
  record BlockPlacement(
      long table,
      int partition,
      long highestTicket,
      long holdersVersion,
      LoadEntry.Grouping grouping,
      boolean isRemake,
      List<Integer> furtherPartitions)
      implements LeaderReply {
    /** Where the node's further block of this number goes. */
    public BlockPlacement further(int number) {
      int count = furtherPartitions.size();
      return with(
          furtherPartitions.get(number % count) + number / count * grouping.partitions(),
          highestTicket);
    }

    public BlockPlacement upTo(long ticket) {
      return with(partition, Math.min(ticket, highestTicket));
    }

    private BlockPlacement with(int other, long ticket) {
      return new BlockPlacement(
          table, other, ticket, holdersVersion, grouping, isRemake, furtherPartitions);
    }
  }

  /** One for each block that was recorded. */
  record BlockVerdicts(List<BlockVerdict> verdicts) implements LeaderReply {}

  /**
   * What has become of a block.
   *
   * @param surplus whether another file stands for it, so that this one will never be read
   * @param mayGoOn whether the node may go on placing the relation's blocks itself
   */
  record BlockVerdict(
      Optional<Refused> refusal, boolean surplus, boolean mayGoOn, long highestTicket) {}

  /**
   * The tasks that a node is to begin, and those that it is to give up.
   *
   * @param unknown the tasks whose runs it holds, and whose summaries it is to send
   * @param directories those of which it lacks the latest version
   * @param stillMade the tables whose copies from this node nobody is waiting for yet
   */
  record PassTasks(
      List<DealtTask> start,
      List<PassTask> cancel,
      List<PassTask> unknown,
      List<RunDirectory> directories,
      List<Long> stillMade)
      implements LeaderReply {}

  record Load(LoadStatus status) implements LeaderReply {}

  /** Some of them, as in a {@link Page}. */
  record Loads(List<LoadStatus> statuses, long nextBytes) implements LeaderReply {}

  record Clustering(ClusteringStatus status) implements LeaderReply {}

  /** Some of them, as in a {@link Page}. */
  record Datasets(List<DatasetStatus> statuses, long nextBytes) implements LeaderReply {
    public Datasets(List<DatasetStatus> statuses) {
      this(statuses, 0);
    }
  }

  record Schemas(List<RelationSchema> relations) implements LeaderReply {}

  record Simulation(Optional<SimulationRecord> recorded) implements LeaderReply {}

  /** Some of them, as in a {@link Page}. */
  record Queries(List<QueryReport> statuses, long nextBytes) implements LeaderReply {
    public Queries(List<QueryReport> statuses) {
      this(statuses, 0);
    }
  }

  record Tags(List<DatasetStatus.TagStatus> tags) implements LeaderReply {}

  record Saves(List<Save> saves) implements LeaderReply {}

  record FoundRecipe(Recipe recipe) implements LeaderReply {}

  record Refresh(RefreshReport status) implements LeaderReply {}

  record Text(String text) implements LeaderReply {}

  record Submitted(QueryRequest request, QueryInputs inputs) implements LeaderReply {}

  /** Only a snapshot that was taken earlier has an age. */
  record Outputs(QueryResult result) implements LeaderReply {}

  record StoredRelation(QueryResult.Relation relation) implements LeaderReply {}

  record BackupBegun(BackupFacts facts) implements LeaderReply {}

  record RuleCosts(Profile profile) implements LeaderReply {}

  record Phases(WorkPhases work) implements LeaderReply {}

  record Samples(Timeline timeline) implements LeaderReply {}

  record Policy(ClusterPolicy policy) implements LeaderReply {}
}
