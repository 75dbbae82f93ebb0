package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.RunningStage;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.query.QueryState;
import org.accrete.runtime.port.StageProgress;
import org.junit.jupiter.api.Test;

/** What one analyst's requests leave for the others. */
class SharingTest extends QueryScenario {
  private static final String ENDLESS = ".decl n(x: number)\n.output n\nn(0).\nn(x + 1) :- n(x).";
  private static final String LONG = ENDLESS + "//" + "x".repeat(1_000_000);

  @Test
  void anAnalystsEndlessQueriesLeavePlacesForSmallAndHeavyOnesOfOthers() {
    for (int i = 0; i < 40; i++) {
      submit(LeaderFixture.ADA, request(ENDLESS));
      cluster.pass(1000);
    }
    assertTrue(cluster.state().count(RunningStage.class) < 32);
    for (int i = 0; i < 8; i++) {
      long heavy = submit(new Caller("analyst" + i, false), request(REACH));
      assertEquals(QueryState.COMPLETE, finish(heavy).state());
    }
    assertEquals(
        QueryState.RUNNING, cluster.status(submit(LeaderFixture.BOB, request(ENDLESS))).state());
  }

  /** Together they would fit in the nodes' whole memory, but stages cannot have the heap. */
  @Test
  void theYoungerOfTwoQueriesYieldsOnceTheirStateWouldSpill() {
    long memoryBytes = LeaderFixture.NODES.stream().mapToLong(NodeIdentity::memoryBytes).sum();
    long older = submit(LeaderFixture.ADA, request(ENDLESS));
    cluster.pass(1000);
    long younger = submit(LeaderFixture.BOB, request(ENDLESS));
    show(StageProgress.Phase.RUNNING, usage(0, 0, memoryBytes * 3 / 10), 0, List.of());
    cluster.pass(1000);
    assertEquals(QueryState.RUNNING, cluster.status(younger).state());

    show(StageProgress.Phase.RUNNING, usage(0, 0, memoryBytes * 4 / 10), 0, List.of());
    cluster.pass(1000);
    assertEquals(QueryState.RUNNING, cluster.status(older).state());
    assertEquals(QueryState.QUEUED, cluster.status(younger).state());
  }

  @Test
  void aShortProgramThatExpandsHugelyCannotTakeAllTheRoom() {
    String rule = "n(x) :- " + String.join(", ", Collections.nCopies(10, "(n(x); n(x))")) + ".\n";
    LeaderRequest huge =
        new LeaderRequest.Submit(LeaderFixture.ADA, request(ENDLESS + rule.repeat(14)));

    assertEquals(Refusal.Kind.BAD_REQUEST, cluster.refusal(huge).kind());
    submit(LeaderFixture.BOB, request(ENDLESS));
  }

  @Test
  void longProgramsAreRefusedBeforeTheyFillTheStateAndOnlyTheirOwnersResultsMakeRoom() {
    long bobs = submit(LeaderFixture.BOB, request(REACH));
    finish(bobs);
    int accepted = 0;
    while (cluster.ask(
            new LeaderRequest.Submit(LeaderFixture.ADA, request(LONG)), LeaderReply.class)
        instanceof LeaderReply.Queries queries) {
      cluster.ask(
          new LeaderRequest.Cancel(LeaderFixture.ADA, queries.statuses().getFirst().id()),
          LeaderReply.Queries.class);
      assertTrue(++accepted < 50);
    }
    submit(LeaderFixture.BOB, request(LONG));

    cluster.pass(70_000);
    submit(LeaderFixture.ADA, request(LONG));
    assertEquals(QueryState.COMPLETE, cluster.status(bobs).state());
  }

  @Test
  void aTinyBlockCannotDecodeToMillionsOfValues() {
    int rows = 1 << 22;
    byte[] block =
        new RowBlock(LeaderFixture.EDGE.types(), new long[2][rows], rows, new SymbolDictionary())
            .encode();
    QueryRequest bomb =
        new QueryRequest(
            "bomb",
            "bomb.dl",
            REACH,
            Optional.empty(),
            Map.of("edge", List.of(block)),
            Optional.empty(),
            0,
            0);
    assertEquals(
        Refusal.Kind.BAD_REQUEST,
        cluster.refusal(new LeaderRequest.Submit(LeaderFixture.ADA, bomb)).kind());
  }

  @Test
  void loadsThatAreBegunAndAbortedCannotFillTheStateWithReceipts() {
    int begun = 0;
    for (; begun < 100; begun++) {
      LoadRequest load =
          new LoadRequest(
              begun + "x".repeat(1_000_000), "other", List.of(LeaderFixture.EDGE), false);
      if (!(cluster.ask(new LeaderRequest.BeginLoad(LeaderFixture.ADA, load), LeaderReply.class)
          instanceof LeaderReply.Begun(long id))) {
        break;
      }
      cluster.ask(new LeaderRequest.AbortLoad(LeaderFixture.ADA, id), LeaderReply.Done.class);
    }
    assertTrue(begun < 50, begun + " loads were begun");
    submit(LeaderFixture.BOB, request(REACH));
  }

  @Test
  void theLossOfANodeMakesNoQueryYield() {
    long memoryBytes = LeaderFixture.NODES.stream().mapToLong(NodeIdentity::memoryBytes).sum();
    submit(LeaderFixture.ADA, request(ENDLESS));
    cluster.pass(1000);
    long younger = submit(LeaderFixture.BOB, request(ENDLESS));
    show(StageProgress.Phase.RUNNING, usage(0, 0, memoryBytes * 3 / 10), 0, List.of());
    long stage = stage(younger).id();

    cluster.kill(3);
    cluster.pass(60_000);

    assertEquals(
        Optional.of(stage),
        cluster.state().find(RunningStage.class, younger).map(RunningStage::id));
  }
}
