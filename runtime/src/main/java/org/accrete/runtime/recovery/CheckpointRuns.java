package org.accrete.runtime.recovery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.runtime.state.StoredRun;

/** The runs that one checkpoint lists, on their way to the backups. */
final class CheckpointRuns {
  /** A run, and the number of the {@link Checkpointed} state that it belongs to. */
  record Entry(int state, Part part) {}

  /** What a checkpoint says of its runs. */
  record Listing(List<Entry> entries) {}

  private final List<Integer> states = new ArrayList<>();
  private final List<CompletableFuture<StoredRun>> runs = new ArrayList<>();
  private final Map<NodeId, RunCopies> copies = new LinkedHashMap<>();

  void add(int state, CompletableFuture<StoredRun> run) {
    states.add(state);
    runs.add(run);
  }

  /** Only once they have been listed. */
  List<Part> parts() {
    return runs.stream().map(run -> run.resultNow().part()).toList();
  }

  /** The backups for whose copies the checkpoint is waiting. */
  List<NodeId> awaited() {
    return backupsWhere(RunCopies::isUnderWay);
  }

  /** As {@link RunCopies#hasFailed}. */
  List<NodeId> refusers() {
    return backupsWhere(RunCopies::hasFailed);
  }

  private List<NodeId> backupsWhere(Predicate<RunCopies> test) {
    return copies.entrySet().stream()
        .filter(each -> test.test(each.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Waits for the backup no longer, and hands over the copies that it is being sent. */
  Optional<RunCopies> release(NodeId backup) {
    return Optional.ofNullable(copies.remove(backup));
  }

  /** Cancels the copies to any other node. */
  void retainBackups(Collection<NodeId> backups) {
    for (NodeId node : List.copyOf(copies.keySet())) {
      if (!backups.contains(node)) {
        release(node).ifPresent(RunCopies::cancel);
      }
    }
  }

  /** Lists the runs if all these backups have them, and otherwise has them copied. */
  Optional<Listing> listIfCopied(List<NodeId> backups, RunCopier copier) {
    copies.values().removeIf(RunCopies::missedTheBackup);
    backups.forEach(node -> copies.computeIfAbsent(node, _ -> new RunCopies(node, runs, copier)));
    if (!copies.values().stream().allMatch(RunCopies::isComplete)
        || !runs.stream().allMatch(Future::isDone)) {
      return Optional.empty();
    }
    List<Part> parts = parts();
    return Optional.of(
        new Listing(
            IntStream.range(0, parts.size())
                .mapToObj(run -> new Entry(states.get(run), parts.get(run)))
                .toList()));
  }
}
