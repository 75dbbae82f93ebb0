package org.accrete.control.api;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.accrete.core.query.QueryState;
import org.accrete.core.query.SaveState;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.wire.Tag;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;

/**
 * A query as the leader sees it. Times are in seconds since its submission.
 *
 * @param submittedAtMillis the leader's wall clock at submission
 * @param reason why it is queued, recovering, stalled, failed or cancelled; otherwise empty
 * @param tuplesJoined with work done twice; it and {@code bytesSent} leave out a lost node's last
 *     few tenths of a second
 * @param resources the sum over all its stages, those that were given up included, and the last
 *     copies of its answer
 * @param outputs empty unless it is complete, or only its save was refused
 * @param stages those that have sealed, then the one that is running
 * @param stageSecondsLeft until the running stage has read its input, where that can be estimated
 * @param notes why outputs are empty, and which questions have merged rows
 */
public record QueryReport(
    long id,
    String analyst,
    String programName,
    Optional<String> dataset,
    long submittedAtMillis,
    QueryState state,
    String reason,
    SaveState save,
    double seconds,
    long tuplesJoined,
    long bytesSent,
    ResourceUsage resources,
    List<Recovery> recoveries,
    List<Output> outputs,
    List<Stage> stages,
    Optional<Double> stageSecondsLeft,
    List<String> notes) {

  public List<Stage> stagesByStart() {
    return stages.stream().sorted(Comparator.comparingDouble(Stage::atSeconds)).toList();
  }

  /** For how long no stage was running. */
  public double secondsBetweenStages() {
    double between = 0;
    double until = 0;
    for (Stage stage : stagesByStart()) {
      between += Math.max(0, stage.atSeconds - until);
      until = Math.max(until, stage.atSeconds + stage.seconds);
    }
    return Math.round(1e3 * (between + Math.max(0, seconds - until))) / 1e3;
  }

  /**
   * One fault that the query met.
   *
   * @param lostSeconds from the fault until everything lost was redone, or until now; and what it
   *     then cost to wait for an even placement, and to move there
   */
  public record Recovery(String cause, double atSeconds, double lostSeconds) {}

  /**
   * One relation of the answer.
   *
   * @param digest to be shown with {@code Digest.format}
   */
  public record Output(String relation, long rows, long digest) {}

  /**
   * One stage.
   *
   * @param hubs how many keys it slices
   * @param progress the last wave's view, while the stage runs
   * @param sealingSeconds the end of {@code seconds}, from the fixpoint on
   */
  public record Stage(
      @Tag(1) String title,
      @Tag(2) double atSeconds,
      @Tag(3) double seconds,
      @Tag(4) boolean sealed,
      @Tag(5) int hubs,
      @Tag(6) List<Count> joinedByRule,
      @Tag(7) List<Count> rowsByRelation,
      @Tag(8) StageUsage usage,
      @Tag(value = 9, buildSpecific = true) Optional<StageProgress> progress,
      @Tag(10) double sealingSeconds) {
    public Stage withoutCounts() {
      return new Stage(
          title,
          atSeconds,
          seconds,
          sealed,
          hubs,
          List.of(),
          List.of(),
          usage,
          progress,
          sealingSeconds);
    }
  }

  /** A number that belongs to a rule's text or a relation's name. */
  public record Count(@Tag(1) String name, @Tag(2) long count) {}
}
