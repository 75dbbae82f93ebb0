package org.accrete.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.accrete.client.api.LoadApi;

/** Has some nodes run a load's tasks, in {@link TaskBatches}. Safe for any thread. */
final class RemoteTasks {
  private static final Duration BETWEEN_PARDONS = Duration.ofSeconds(3);

  /** Beyond the workers. Among more nodes, one for each hides its waits for the leader. */
  private static final int FEWEST_SPARE_TURNS = 64;

  /** A batch's node is probed no later than at twice this. */
  private static final Duration LONGEST_USUAL = Duration.ofSeconds(4);

  private final ClusterConnection connection;
  private final String load;
  private final int atOnce;
  private final List<List<LoadApi.Task>> batches;
  private final TaskTurns turns;
  private final TaskPace pace;
  private final AtomicLong pardonedNanos =
      new AtomicLong(System.nanoTime() - BETWEEN_PARDONS.toNanos());

  /** {@code load} is the load's path, and the nodes have so many {@code workers} together. */
  RemoteTasks(ClusterConnection connection, String load, List<LoadApi.Task> tasks, int workers) {
    this.connection = connection;
    this.load = load;
    atOnce =
        Math.min(
            ParallelJobs.remoteTasks(workers),
            workers + Math.max(FEWEST_SPARE_TURNS, connection.knownNodes()));
    batches = TaskBatches.of(tasks, atOnce);
    turns = new TaskTurns(atOnce, connection.knownNodes());
    pace = new TaskPace(tasks.size(), System::nanoTime);
  }

  int batches() {
    return batches.size();
  }

  int atOnce() {
    return atOnce;
  }

  /** Gives each task's receipt, with the request that repeats it, and says how many there were. */
  int run(int batch, BiConsumer<ApiRequest, LoadApi.Receipt> receipts) {
    List<LoadApi.Task> tasks = batches.get(batch);
    if (tasks.size() > 1) {
      pardonIfDue();
    }
    turns.take(turn -> {
      List<LoadApi.Receipt> given = send(tasks, turn);
      for (int index = 0; index < tasks.size(); index++) {
        receipts.accept(request(tasks.get(index)), given.get(index));
      }
    });
    return tasks.size();
  }

  private List<LoadApi.Receipt> send(List<LoadApi.Task> tasks, int turn) {
    if (tasks.size() == 1) {
      ApiRequest request = request(tasks.getFirst());
      LoadApi.Receipt receipt =
          pace.time(1, overdue -> connection.call(request, LoadApi.Receipt.class, turn, overdue));
      return List.of(receipt);
    }
    // A probe costs the leader as much as a batch, so none is sent while the batch is on time.
    Duration usual =
        Collections.min(
            List.of(pace.usual(tasks.size()), LONGEST_USUAL, connection.timeout().dividedBy(2)));
    ApiRequest request =
        ApiRequest.post(load + "/task-batches", new LoadApi.TaskBatch(tasks))
            .asCostly()
            .usuallyTaking(usual);
    return pace.time(
            tasks.size(),
            overdue -> connection.call(request, LoadApi.BatchReceipt.class, turn, overdue))
        .receipts();
  }

  private ApiRequest request(LoadApi.Task task) {
    return ApiRequest.post(load + "/tasks", task).asCostly();
  }

  /** Only while much is left, since a node that is still silent holds up the turns that try it. */
  private void pardonIfDue() {
    long last = pardonedNanos.get();
    long now = System.nanoTime();
    if (now - last >= BETWEEN_PARDONS.toNanos() && pardonedNanos.compareAndSet(last, now)) {
      connection.pardonNodes();
    }
  }
}
