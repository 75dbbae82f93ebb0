package org.accrete.verification.simulator.promises;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.accrete.control.api.QueryReport;
import org.accrete.core.query.QueryState;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.promises.FaultLog.Fault;

/**
 * Promise 4: a stage that has been seen sealed stays sealed, and is not run again.
 *
 * <p>A status lists every attempt, so a restart shows as a title that is sealed again after a
 * recovery. Rounds and slices share their titles, so the count is compared with a fault-free run's.
 * A sealed table has two copies, or can have its lost parts rebuilt. Only faults that can take two
 * hosts at once excuse its loss.
 *
 * <p>All the cuts of a relation's rules share a title too, but how many there are depends on the
 * samples, which the twin does not share. So those count only if the log has one table sealed
 * twice, or thrown away unread. One plan may also derive two versions of a helper relation where
 * another derives one, and the log must then show that no recovery took either away.
 */
final class QueriesNeverRestart extends QueryPromise {
  /** How long after a crash its node may still be away. */
  private static final long RETURN = 5 * SECOND;

  private final LongSupplier clock;
  private final Function<Example, FaultFreeRun> twin;
  private final Supplier<List<byte[]>> log;
  private final FaultLog faults = new FaultLog();
  private final Map<Long, Long> submittedAt = new HashMap<>();
  private final Map<Long, List<String>> sealedTitles = new HashMap<>();
  private final Set<Long> ended = new HashSet<>();
  private final Set<String> excuses = new TreeSet<>();

  QueriesNeverRestart(
      LongSupplier clock, Function<Example, FaultFreeRun> twin, Supplier<List<byte[]>> log) {
    this.log = log;
    this.clock = clock;
    this.twin = twin;
  }

  @Override
  void judge(Observation observation) {
    faults.note(observation, clock.getAsLong());
    switch (observation) {
      case Observation.Submitted(long query, _) -> submittedAt.put(query, clock.getAsLong());
      case Observation.Reported(QueryReport status) -> {
        requireStillSealed(status);
        if (status.state().ended() && ended.add(status.id())) {
          restartOf(status).ifPresent(restart -> judgeRestart(status.id(), restart));
        }
      }
      default -> {}
    }
  }

  @Override
  public Set<String> excuses() {
    return excuses;
  }

  private void requireStillSealed(QueryReport status) {
    List<String> sealed = titles(sealed(status));
    List<String> before = sealedTitles.getOrDefault(status.id(), List.of());
    require(
        sealed.size() >= before.size() && sealed.subList(0, before.size()).equals(before),
        () -> "query %d had sealed %s, and now %s".formatted(status.id(), before, sealed));
    sealedTitles.put(status.id(), sealed);
  }

  private void judgeRestart(long query, String restart) {
    String account = "query " + query + " " + restart;
    require(
        mayTakeTwoHosts(faults.since(submittedAt.getOrDefault(query, 0L) - RETURN)), () -> account);
    excuses.add(account);
  }

  private Optional<String> restartOf(QueryReport status) {
    List<String> again = sealedAroundARecovery(status);
    if (again.isEmpty() || status.state() != QueryState.COMPLETE) {
      return admissionOf(status);
    }
    List<String> done = titles(sealed(status));
    List<String> needed = titles(sealed(twin.apply(exampleOf(status.id())).ending()));
    return again.stream()
        .filter(needed::contains)
        .filter(title ->
            Collections.frequency(done, title) > Collections.frequency(needed, title)
                || timesSealed(done, title) > timesSealed(needed, title))
        .filter(title -> mayBeRepeated(title, status))
        .map(title -> "sealed \"" + title + "\" more often than without faults")
        .findFirst();
  }

  private static Optional<String> admissionOf(QueryReport status) {
    return status.recoveries().stream()
        .map(QueryReport.Recovery::cause)
        .filter(cause -> cause.contains("both copies"))
        .map(cause -> "went back, since " + cause)
        .findFirst();
  }

  private boolean mayBeRepeated(String title, QueryReport status) {
    if (title.startsWith(SealedTables.CUT)) {
      return SealedTables.mayRepeatAfterARecovery(log.get(), status.id());
    }
    return admissionOf(status).isPresent()
        || !SealedTables.areDifferentTables(log.get(), status.id(), storesOf(title));
  }

  /** Work may also be done again in a stage that derives more, and so has another title. */
  private static long timesSealed(List<String> titles, String title) {
    return titles.stream().filter(each -> storesOf(each).containsAll(storesOf(title))).count();
  }

  private static List<String> storesOf(String title) {
    return List.of(title.replaceFirst(" \\(line .*", "").split(", ", -1));
  }

  /** Not indexes: how many a relation has depends on its appends, and on the order of joins. */
  private static List<String> sealedAroundARecovery(QueryReport status) {
    List<QueryReport.Stage> sealed = sealed(status);
    return sealed.stream()
        .filter(stage -> !stage.title().startsWith("index of"))
        .filter(stage -> sealed.stream().anyMatch(later -> repeats(later, stage, status)))
        .map(QueryReport.Stage::title)
        .toList();
  }

  private static boolean repeats(
      QueryReport.Stage later, QueryReport.Stage stage, QueryReport status) {
    return later.title().equals(stage.title())
        && status.recoveries().stream()
            .mapToDouble(QueryReport.Recovery::atSeconds)
            .anyMatch(at -> stage.atSeconds() < at && at <= later.atSeconds());
  }

  private static boolean mayTakeTwoHosts(List<Fault> met) {
    return met.stream().anyMatch(Fault::hitsSeveralHosts) || FaultLog.overlap(met, RETURN);
  }

  private static List<QueryReport.Stage> sealed(QueryReport status) {
    return status.stages().stream().filter(QueryReport.Stage::sealed).toList();
  }

  private static List<String> titles(List<QueryReport.Stage> stages) {
    return stages.stream().map(QueryReport.Stage::title).toList();
  }
}
