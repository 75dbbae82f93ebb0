package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.api.Test;

/** Who may make and remove tags, and what they mean for saved relations. */
class TagsTest extends SavingScenario {
  @Test
  void aTagStaysCurrentAndSoDoesWhatIsSavedFromIt() {
    save("sky", REACH);
    tag("paper");
    save("sky", copy("sky@paper.reach", "figure"));
    append(10);
    drop("sky", Optional.of("reach"));
    cluster.pass(20_000);
    cluster.replaceLeader();

    assertEquals(List.of(), notesOnReading("sky@paper.reach"));
    assertEquals(List.of(), stale());
    assertEquals(2, cluster.state().recipes().size());

    cluster.ask(new LeaderRequest.RemoveTag(ADA, "untag", "sky", "paper"), LeaderReply.Done.class);
    cluster.pass(20_000);
    assertEquals(List.of("sky.figure: reach in data set sky@paper has been dropped"), stale());
    assertEquals(1, cluster.state().recipes().size());
  }

  @Test
  void onlyTheOwnerTagsAndUntags() {
    tag("paper");
    Caller other = new Caller("bob", false);
    assertEquals(
        Refusal.Kind.FORBIDDEN,
        cluster.refusal(new LeaderRequest.AddTag(other, "a", "sky", "his")).kind());
    assertEquals(
        Refusal.Kind.FORBIDDEN,
        cluster.refusal(new LeaderRequest.RemoveTag(other, "b", "sky", "paper")).kind());
  }

  @Test
  void whatDestroysRowsMustNameAVersionThatHasNotPassed() {
    long early = edge().version();
    append(10);
    tag("paper");
    List<Function<String, LeaderRequest>> requests =
        List.of(
            id -> new LeaderRequest.RemoveTag(ADA, id, "sky", "paper"),
            id ->
                new LeaderRequest.BeginReplacement(
                    ADA, new LoadRequest(id, "sky", List.of(LeaderFixture.EDGE), false)));
    for (var request : requests) {
      assertEquals(
          Refusal.Kind.PRECONDITION_REQUIRED, refusal(request.apply("none"), Origin.of(ADA, 0)));
      assertEquals(
          Refusal.Kind.PRECONDITION_FAILED,
          refusal(request.apply("late"), Origin.of(ADA, 0).decidedOn(early)));
    }
  }

  @Test
  void tagsCountAgainstTheOwnersShareOfTheCatalogue() {
    String[] columns =
        IntStream.range(0, 500).mapToObj(each -> "c".repeat(1000) + each).toArray(String[]::new);
    var wide =
        new LoadRequest("wide", "sky", List.of(RelationSchema.ofNumbers("wide", columns)), false);
    long load = cluster.ask(new LeaderRequest.BeginLoad(ADA, wide), LeaderReply.Begun.class).load();
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 0), LeaderReply.Datasets.class);

    LeaderReply last = new LeaderReply.Done();
    for (int count = 0; count < 1000 && last instanceof LeaderReply.Done; count++) {
      last =
          cluster.ask(
              new LeaderRequest.AddTag(ADA, "t" + count, "sky", "t" + count), LeaderReply.class);
    }
    assertTrue(last.toString().contains("which is your share"), last::toString);
  }

  private void tag(String name) {
    cluster.ask(new LeaderRequest.AddTag(ADA, name, "sky", name), LeaderReply.Done.class);
  }

  private Refusal.Kind refusal(LeaderRequest request, Origin origin) {
    var reply = cluster.deliver(request, Optional.of(origin));
    cluster.pass(100);
    return ((LeaderReply.Refused) reply.get().orElseThrow()).kind();
  }
}
