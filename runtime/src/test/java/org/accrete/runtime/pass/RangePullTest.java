package org.accrete.runtime.pass;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Route;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunSchema;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangePullTest {
  private static final int INPUTS = 60;
  private static final int LENGTH = 25;
  private static final long STEP_NANOS = 20_000_000;
  private static final PassTask TASK = new PassTask(1, 0, 0);

  private record Sent(NodeId to, RangeMessage.Want want) {}

  private final List<Sent> sent = new ArrayList<>();
  private final int[] taken = new int[INPUTS * LENGTH];
  private long nanos;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void eachPositionIsTakenOnceThoughAnswersAreLostRepeatedAndLate(int seed) {
    Random random = new Random(seed);
    RangePull pull = pull(order(input -> List.of(node(input % 7), node((input + 1) % 7))));
    for (int step = 0; step < 100_000 && !pull.isComplete(); step++) {
      advance(pull);
      if (!sent.isEmpty()) {
        int at = random.nextInt(sent.size());
        Sent request = random.nextInt(3) == 0 ? sent.get(at) : sent.remove(at);
        if (random.nextInt(4) > 0) {
          answer(pull, request, random.nextInt(1, LENGTH));
        }
      }
    }
    assertTrue(pull.isComplete());
    assertArrayEquals(IntStream.generate(() -> 1).limit(taken.length).toArray(), taken);
  }

  @Test
  void aSilentSourceHoldsUpOnlyItsOwnRows() {
    RangePull pull = pull(order(input -> List.of(node(input % 6))));
    answerAllBut(pull, node(5));
    assertEquals(taken.length * 5 / 6, Arrays.stream(taken).sum());
    assertEquals(Set.of(node(5)), pull.lateSources());
    assertTrue(pull.isStarved());

    pull.follow(order(input -> List.of(node(input % 5))));
    answerAllBut(pull, node(5));
    assertTrue(pull.isComplete());
    assertEquals(taken.length, Arrays.stream(taken).sum());
  }

  @Test
  void anInputWithNoHolderIsWaitedFor() {
    RangePull pull = pull(order(input -> input == 7 ? List.of() : List.of(node(0))));
    answerAllBut(pull, node(5));
    assertFalse(pull.isComplete());
    assertEquals(taken.length - LENGTH, Arrays.stream(taken).sum());
  }

  @Test
  void rowsCountAsDoneBeforeTheirInputEnds() {
    RangePull pull = pull(order(_ -> List.of(node(0))));
    for (int input = 0; input < INPUTS; input++) {
      assertTrue(pull.take(new RangeMessage.Piece(input, 0, LENGTH / 5, false, LENGTH / 5, 0, 0)));
    }
    assertEquals(0.2, pull.done(), 1e-9);
  }

  @Test
  void anotherEditionIsTakenFromItsStart() {
    RangePull pull = pull(order(_ -> List.of(node(0))));
    assertTrue(pull.take(new RangeMessage.Piece(0, 0, 10, false, 10, 0, 7)));
    assertFalse(pull.take(new RangeMessage.Piece(0, 10, LENGTH, true, LENGTH - 10, 0, 8)));
    assertTrue(pull.take(new RangeMessage.Piece(0, 0, LENGTH, true, LENGTH, 0, 8)));
  }

  private void answerAllBut(RangePull pull, NodeId silent) {
    for (int step = 0; step < 1_000; step++) {
      advance(pull);
      sent.stream()
          .filter(each -> !each.to.equals(silent))
          .forEach(each -> answer(pull, each, LENGTH));
      sent.clear();
    }
  }

  private void advance(RangePull pull) {
    nanos += STEP_NANOS;
    pull.advance(nanos, nanos);
  }

  private void answer(RangePull pull, Sent request, int most) {
    List<RangeMessage.Piece> pieces = new ArrayList<>();
    for (int at = 0; at < request.want.inputs().length; at++) {
      int input = request.want.inputs()[at];
      int from = request.want.positions()[at];
      int to = Math.min(LENGTH, from + most);
      pieces.add(new RangeMessage.Piece(input, from, to, to == LENGTH, to - from, 0, 0));
      if (pull.take(pieces.getLast())) {
        IntStream.range(from, to).forEach(position -> taken[input * LENGTH + position]++);
      }
    }
    pull.answered(
        request.to,
        new RangeMessage.Rows(TASK, request.want.request(), pieces, List.of(), new byte[0]),
        nanos);
  }

  private RangePull pull(PassOrder order) {
    return new RangePull(
        order,
        TASK,
        node(0),
        2 * LENGTH,
        1 << 10,
        new AtomicLong()::incrementAndGet,
        (to, message) -> sent.add(new Sent(to, (RangeMessage.Want) message)));
  }

  private static PassOrder order(IntFunction<List<NodeId>> holders) {
    List<PassOrder.Input> inputs =
        IntStream.range(0, INPUTS)
            .mapToObj(input ->
                new PassOrder.Input(
                    new Part(0, 0, input, LENGTH, 1, 0), holders.apply(input), false))
            .toList();
    return new PassOrder(
        1,
        1,
        "ada",
        new RunSchema(List.of(Type.NUMBER), List.of(0)),
        new Route.Hashed(List.of(0)),
        1,
        1,
        inputs,
        Optional.empty(),
        0,
        false);
  }

  private static NodeId node(int number) {
    return new NodeId("host" + number + ":1");
  }
}
