package org.accrete.control.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Origin;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.message.StoredBlock;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.Members;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.Codec;
import org.junit.jupiter.api.Test;

class LeaderClientTest {
  private static final Caller ADA = new Caller("ada", false);
  private static final LeaderRequest POLL = new LeaderRequest.Await(1, 60_000_000_000L);

  private final ManualClock clock = new ManualClock();
  private final List<ControlMessage.Call> sent = new ArrayList<>();
  private final LeaderClient client =
      new LeaderClient(
          1,
          () -> HistoryPosition.NONE,
          () -> Members.ids(0),
          clock,
          (_, _, frame) ->
              sent.add((ControlMessage.Call) Codec.decode(ControlMessage.class, frame)),
          Runnable::run);

  @Test
  void blocksAreRecordedTogetherOnceOneIsWaitedFor() {
    BlockRecorder recorder = new BlockRecorder(client);
    StoredBlock block =
        new StoredBlock(
            new LoadedBlock(new Part(1, 0, 0, 1, 8, 0), Statistics.EMPTY, List.of()), 0);
    var verdict = new LeaderReply.BlockVerdict(Optional.empty(), false, true, 0);
    var first = recorder.add(ADA, 1, block);
    var _ = recorder.add(ADA, 1, block);
    assertEquals(List.of(), sent);
    recorder.flush(ADA, 1);
    var _ = recorder.add(ADA, 1, block);
    recorder.flush(ADA, 1);
    for (int blocks : List.of(2, 1)) {
      ControlMessage.Call call = sent.removeFirst();
      assertEquals(List.of(), sent);
      assertEquals(blocks, ((LeaderRequest.RecordBlocks) call.request()).blocks().size());
      LeaderReply reply = new LeaderReply.BlockVerdicts(Collections.nCopies(blocks, verdict));
      client.onReply(Members.id(0), new ControlMessage.CallReply(call.id(), reply));
    }
    assertEquals(List.of(), sent);
    assertEquals(verdict, first.resultNow());
  }

  @Test
  void oneAnalystsPollsNeitherFloodTheLeaderNorHoldUpOtherRequests() {
    List<CompletableFuture<LeaderReply>> polls = new ArrayList<>();
    for (int i = 0; i < 680; i++) {
      polls.add(ask(ADA, POLL));
    }
    assertEquals(64, sent.size());
    var _ = ask(ADA, new LeaderRequest.Cancel(ADA, 1));
    var _ = ask(Caller.OPERATOR, POLL);
    assertEquals(66, sent.size());

    for (int i = 0; i < sent.size(); i++) {
      answer(sent.get(i), new LeaderReply.Done());
    }
    assertTrue(polls.stream().allMatch(CompletableFuture::isDone));
  }

  @Test
  void aStatusDoesNotWaitBehindItsAnalystsLongPolls() {
    Stream.generate(() -> ask(ADA, POLL)).limit(100).forEach(_ -> {});
    var _ = ask(ADA, new LeaderRequest.Await(1, 0));
    assertEquals(65, sent.size());
  }

  @Test
  void aFullWindowIsRepeatedSeldom() {
    List<CompletableFuture<LeaderReply>> polls =
        Stream.generate(() -> ask(ADA, POLL)).limit(64).toList();
    for (int millis = 0, answered = 0; millis < 60_000; millis += 10) {
      clock.advance(10);
      while (answered < sent.size()) {
        answer(sent.get(answered++), new LeaderReply.Working());
      }
      client.step();
    }
    assertTrue(polls.stream().noneMatch(CompletableFuture::isDone));
    assertTrue(sent.size() <= 64 * 16, sent.size() + " were sent");
  }

  private CompletableFuture<LeaderReply> ask(Caller caller, LeaderRequest request) {
    return client.ask(request, Optional.of(Origin.of(caller, 1)));
  }

  private void answer(ControlMessage.Call call, LeaderReply reply) {
    client.onReply(Members.id(0), new ControlMessage.CallReply(call.id(), reply));
  }
}
