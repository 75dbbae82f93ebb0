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
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.time.WorkPhases;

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
   */
  record BlockPlacement(long table, int partition, long highestTicket, long holdersVersion)
      implements LeaderReply {}

  record Load(LoadStatus status) implements LeaderReply {}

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
