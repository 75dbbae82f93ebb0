package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.RunningStage;
import org.accrete.core.query.QueryState;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.StageDecisions.WrittenTable;
import org.junit.jupiter.api.Test;

/** A file takes several times as much of its holders' heaps as its name takes in the catalogue. */
class AnswerFilesTest extends QueryScenario {
  private static final int FILES_PER_ANSWER = 10_000;

  /** Measured on a real node. */
  private static final long HEAP_PER_FILE = 520;

  @Test
  void anAnalystIsRefusedBeforeTheFilesOfAnswersTakeAQuarterOfTheHeap() {
    List<Long> answers = new ArrayList<>();
    LeaderReply reply = offer();
    while (reply instanceof LeaderReply.Queries accepted) {
      answers.add(accepted.statuses().getFirst().id());
      finishWithManyFiles(answers.getLast());
      long filesOnEachNode = answers.size() * (long) FILES_PER_ANSWER * 3 / 4;
      assertTrue(filesOnEachNode * HEAP_PER_FILE < (256 << 20) / 4, filesOnEachNode + " files");
      reply = offer();
    }

    assertTrue(reply.toString().contains("files on each node"), reply::toString);
    assertEquals(QueryState.COMPLETE, finish(submit(BOB, request(REACH))).state());
    cluster.ask(new LeaderRequest.Forget(ADA, answers.getFirst()), LeaderReply.Done.class);
    assertEquals(QueryState.COMPLETE, finish(submit(ADA, request(REACH))).state());
  }

  private LeaderReply offer() {
    return cluster.ask(new LeaderRequest.Submit(ADA, request(REACH)), LeaderReply.class);
  }

  private void finishWithManyFiles(long query) {
    RunningStage stage = outputStage(query);
    var stores = cluster.written(stage, stage.id(), FILES_PER_ANSWER, _ -> true);
    stores.replaceAll(
        (_, table) -> new WrittenTable(spread(table.parts().getFirst()), table.statistics()));
    long epoch = cluster.state().epoch().number();
    cluster.decide(engine -> engine.sealed(stage.id(), epoch, stores, Set.of()));
    cluster.pass(2_000);
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  private static List<DurablePart> spread(DurablePart whole) {
    return IntStream.range(0, FILES_PER_ANSWER)
        .mapToObj(
            i -> new DurablePart(new Part(whole.part().table(), 0, i, 1, 1, 0), whole.holders()))
        .toList();
  }
}
