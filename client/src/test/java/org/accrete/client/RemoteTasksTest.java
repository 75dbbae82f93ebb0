package org.accrete.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;
import org.accrete.client.api.LoadApi;
import org.junit.jupiter.api.Test;

class RemoteTasksTest {
  private static final List<ClusterStatus.Member> MEMBERS =
      List.of(
          FakeNodes.member("one", ClusterStatus.State.UP),
          FakeNodes.member("two", ClusterStatus.State.UP));

  @Test
  void aLargeLoadTakesFewRequestsAndBeginsWithSingleTasks() {
    List<LoadApi.Task> tasks = tasks(28_600, "");
    List<List<LoadApi.Task>> batches = TaskBatches.of(tasks, 600);
    assertEquals(tasks, batches.stream().flatMap(List::stream).toList());
    assertTrue(batches.size() < tasks.size() / 5, batches.size() + " requests");
    assertEquals(1, batches.get(599).size());
    assertEquals(15, batches.get(600).size());
    assertEquals(4, batches.get(batches.size() - 3 * 600).size());
  }

  @Test
  void theLastTasksAreSingleAmongFewTurnsOrIfEachTurnHasFew() {
    for (List<List<LoadApi.Task>> batches :
        List.of(TaskBatches.of(tasks(28_600, ""), 100), TaskBatches.of(tasks(4_000, ""), 600))) {
      assertEquals(1, batches.get(batches.size() - 300).size());
    }
  }

  @Test
  void aBatchIsNotLateUntilItHasTakenTwiceAsLongAsSoManyTasksDid() {
    AtomicLong clock = new AtomicLong();
    TaskPace pace = new TaskPace(100, clock::get);
    ApiRequest batch = ApiRequest.post("loads/1/task-batches");
    assertEquals(batch.expected(), batch.usuallyTaking(pace.usual(6)).expected());
    var _ = pace.time(2, _ -> clock.addAndGet(Duration.ofSeconds(1).toNanos()));
    assertEquals(Duration.ofSeconds(6), batch.usuallyTaking(pace.usual(6)).expected());
  }

  @Test
  void longTasksGoAlone() {
    assertEquals(100, TaskBatches.of(tasks(100, "x".repeat(20_000)), 1).size());
  }

  @Test
  void eachReceiptComesWithTheRequestThatRepeatsItsTask() {
    List<String> repeated = new ArrayList<>();
    FakeNodes nodes = new FakeNodes().with("one", working()).with("two", working());
    RemoteTasks tasks = tasksOn(nodes, 200);
    for (int batch = 0; batch < tasks.batches(); batch++) {
      tasks.run(
          batch,
          (request, receipt) -> {
            assertEquals(Json.decode(LoadApi.Task.class, request.body()).task(), receipt.split());
            repeated.add(receipt.split());
          });
    }
    assertEquals(tasks(200, "").stream().map(LoadApi.Task::task).toList(), repeated);
    assertFalse(nodes.asked("/task-batches").isEmpty());
  }

  @Test
  void aNodeThatFailedOnceIsGivenTasksAgain() {
    AtomicBoolean hasFailed = new AtomicBoolean();
    FakeNodes nodes =
        new FakeNodes()
            .with("one", working())
            .with(
                "two",
                request ->
                    (hasFailed.getAndSet(true) ? working() : FakeNodes.DEAD).answer(request));
    RemoteTasks tasks = tasksOn(nodes, 200);
    IntStream.range(0, tasks.batches()).forEach(batch -> tasks.run(batch, (_, _) -> {}));
    assertTrue(nodes.asked("/task-batches").stream().anyMatch(each -> each.node().equals("two")));
  }

  @Test
  void eachAnswerOpensOneMoreTurnAndAFailureOpensAll() {
    TaskTurns turns = new TaskTurns(1_000, 100);
    Set<Integer> used = new HashSet<>();
    IntStream.range(0, 300).forEach(_ -> turns.take(used::add));
    assertEquals(200, used.size());
    assertThrows(
        ArithmeticException.class, () -> turns.take(turn -> used.add(Math.floorDiv(turn, 0))));
    IntStream.range(0, 1_000).forEach(_ -> turns.take(used::add));
    assertEquals(1_000, used.size());
  }

  @Test
  void onlyAnAnswerToALikeRequestSparesAProbe() {
    KnownNodes nodes = new KnownNodes(List.of("one", "two"));
    ApiRequest task = ApiRequest.post("loads/1/tasks");
    Duration lately = Duration.ofDays(1);
    nodes.succeeded("one", task);
    nodes.succeeded("two", ApiRequest.post("loads/1/progress"));
    assertTrue(nodes.hasJustAnswered("one", List.of(task.target()), lately));
    assertFalse(nodes.hasJustAnswered("one", List.of(task.target()), Duration.ZERO));
    assertFalse(nodes.hasJustAnswered("two", List.of(task.target()), lately));
  }

  private static RemoteTasks tasksOn(FakeNodes nodes, int count) {
    ClusterConnection connection =
        new ClusterConnection(nodes, List.of("one", "two"), Duration.ofMinutes(1));
    return new RemoteTasks(connection, "loads/1", tasks(count, ""), 2);
  }

  private static List<LoadApi.Task> tasks(int count, String padding) {
    return IntStream.range(0, count).mapToObj(each -> new LoadApi.Task(each + padding)).toList();
  }

  private static FakeNodes.Behaviour working() {
    return FakeNodes.healthy(
        MEMBERS,
        request ->
            HttpReply.json(
                request.target().endsWith("/tasks")
                    ? receipt(Json.decode(LoadApi.Task.class, request.body()))
                    : new LoadApi.BatchReceipt(
                        Json.decode(LoadApi.TaskBatch.class, request.body()).tasks().stream()
                            .map(RemoteTasksTest::receipt)
                            .toList())));
  }

  private static LoadApi.Receipt receipt(LoadApi.Task task) {
    return new LoadApi.Receipt(1, 1, task.task());
  }
}
