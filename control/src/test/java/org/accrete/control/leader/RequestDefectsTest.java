package org.accrete.control.leader;

import static org.accrete.control.api.Caller.OPERATOR;
import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.accrete.control.leader.LeaderFixture.EDGE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.api.IfMatch;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Origin;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.RestoredRecipe;
import org.accrete.control.api.Versioned;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.message.StoredBlock;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.control.state.TablePin;
import org.accrete.core.query.QueryState;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.core.testing.MethodHook;
import org.accrete.runtime.port.PassStatus;
import org.junit.jupiter.api.Test;

/** For each kind of request, throws from each method in turn that the leader calls for it. */
class RequestDefectsTest {
  private static final String HANDLERS =
      "org\\.accrete\\.control\\.((data|query|membership)\\..*|leader\\.(Leader|SettingVersions))";

  @Test
  void aDefectFailsItsRequestAloneAndChangesNothing() throws Exception {
    MethodHook.run(EveryKind.class, HANDLERS);
  }

  public static final class EveryKind implements Callable<Boolean> {
    @Override
    public Boolean call() {
      List<LeaderRequest> samples = new Scene().oneOfEachKind();
      assertEquals(
          Set.of(LeaderRequest.class.getDeclaredClasses()).stream()
              .filter(Class::isRecord)
              .collect(Collectors.toSet()),
          samples.stream().map(Object::getClass).collect(Collectors.toSet()));
      for (int kind = 0; kind < samples.size(); kind++) {
        Scene scene = new Scene();
        scene.throwFromEachMethod(scene.oneOfEachKind().get(kind));
      }
      return true;
    }
  }

  private static final class Scene extends SavingScenario {
    private final Set<String> tried = new HashSet<>();
    private Optional<String> place = Optional.empty();

    List<LeaderRequest> oneOfEachKind() {
      save("trees", REACH);
      append(10);
      cluster.ask(new LeaderRequest.AddTag(ADA, "old", "sky", "v1"), LeaderReply.Done.class);
      Recipe recipe = cluster.state().recipes().getFirst();
      long ended = finish(submit(ADA, request(REACH))).id();
      long running = submit(ADA, request(COUNTING));
      outputStage(running);
      long sequence = snapshot(running, List.of()).sequence();
      long load = cluster.beginLoad("other", false);
      cluster.putBlock(load, 0, 10);
      LoadedBlock block = cluster.state().all(LoadedBlock.class).getFirst();
      LoadRequest more = new LoadRequest("id", "sky", List.of(EDGE), true);
      return List.of(
          new LeaderRequest.Admit(),
          new LeaderRequest.DescribeCluster(),
          new LeaderRequest.Drain(OPERATOR, Members.id(3), true),
          new LeaderRequest.BeginLoad(ADA, more),
          new LeaderRequest.BeginReplacement(ADA, more),
          new LeaderRequest.BeginSnapshotDrop(ADA, "id", "sky", SnapshotList.parse("1")),
          new LeaderRequest.PlaceBlock(ADA, load, "edge", 1, EDGE.types(), 10),
          new LeaderRequest.RecordBlocks(ADA, load, List.of(new StoredBlock(block, 0))),
          new LeaderRequest.ReportPasses(
              new PassStatus(List.of(), List.of(), List.of(), List.of(block.part()))),
          new LeaderRequest.RecordMerge(edges, 0, List.of(), block.statistics()),
          new LeaderRequest.FailMerge(edges, "it failed"),
          new LeaderRequest.FindLoad(ADA, load),
          new LeaderRequest.ListLoads(Optional.empty(), 0, 1 << 20),
          new LeaderRequest.NoteStored(ADA, load, 0.5),
          new LeaderRequest.CloseLoad(ADA, load, 1),
          new LeaderRequest.CommitLoad(ADA, load, 1),
          new LeaderRequest.AbortLoad(ADA, load),
          new LeaderRequest.ListDatasets(),
          new LeaderRequest.FindDataset("trees", 1 << 20),
          new LeaderRequest.ListTags("sky"),
          new LeaderRequest.AddTag(ADA, "id", "sky", "v2"),
          new LeaderRequest.RemoveTag(ADA, "id", "sky", "v1"),
          new LeaderRequest.FindSchemas("sky"),
          new LeaderRequest.ListSaves("trees"),
          new LeaderRequest.FindRecipe(recipe.version()),
          new LeaderRequest.RestoreRecipe(
              ADA, new RestoredRecipe(load, "trees", List.of("edge"), List.of(), recipe)),
          new LeaderRequest.FindSimulation("sky"),
          new LeaderRequest.DropViews(ADA, "id", "sky", Optional.empty()),
          new LeaderRequest.LocateRelation("sky", "edge", Optional.empty()),
          new LeaderRequest.BeginBackup(ADA, "id", "sky"),
          new LeaderRequest.EndBackup(ADA, "id"),
          new LeaderRequest.Drop(ADA, "id", "trees", Optional.empty()),
          new LeaderRequest.Submit(ADA, saving("id", "trees", REACH)),
          new LeaderRequest.RefuseSubmission(
              ADA, "id", RequestReceipt.Reason.of(Refusal.badRequest("no"))),
          new LeaderRequest.Explain(ADA, request(REACH)),
          new LeaderRequest.BeginRefresh(ADA, "id", "trees"),
          new LeaderRequest.AwaitRefresh(1, 0),
          new LeaderRequest.ExplainRefresh(ADA, "trees", recipe.version()),
          new LeaderRequest.Await(running, 0),
          new LeaderRequest.FindSubmission(ended),
          new LeaderRequest.ListQueries(0, 1 << 20),
          new LeaderRequest.Cancel(ADA, running),
          new LeaderRequest.Forget(ADA, ended),
          new LeaderRequest.TakeSnapshot(ADA, running),
          new LeaderRequest.FindSnapshot(running, sequence),
          new LeaderRequest.FindResult(ended),
          new LeaderRequest.CheckResult(ended, Optional.empty()),
          new LeaderRequest.FindProfile(ended),
          new LeaderRequest.FindTimeline(running),
          new LeaderRequest.FindPhases(running),
          new LeaderRequest.FindDate(),
          new LeaderRequest.FindPolicy(),
          new LeaderRequest.ChangePolicy(OPERATOR, PolicyChange.ofNewToken(7)),
          new LeaderRequest.FindVersion(new Versioned.Dataset("sky")));
    }

    void throwFromEachMethod(LeaderRequest request) {
      long bystander = submit(BOB, request(REACH));
      cluster.onDefect = _ -> {};
      do {
        place = Optional.empty();
        List<?> before = whatUsersSee();
        Origin origin =
            new Origin(
                ADA,
                1,
                Optional.empty(),
                Optional.of("id"),
                IfMatch.NOT_REQUIRED,
                "text " + tried.size(),
                Optional.empty());
        MethodHook.onEntry(this::throwIfNew);
        var reply = cluster.deliver(request, Optional.of(origin));
        cluster.pass(100);
        MethodHook.onEntry(_ -> {});
        if (place.isPresent()) {
          String where = request + " in " + place.get();
          assertEquals(
              Refusal.Kind.FAILED,
              assertInstanceOf(LeaderReply.Refused.class, reply.get().orElse(null), where).kind(),
              where);
          assertEquals(before, whatUsersSee(), where);
        }
      } while (place.isPresent());

      assertFalse(tried.isEmpty() || cluster.isDeposed(), request::toString);
      assertEquals(QueryState.COMPLETE, finish(bystander).state(), request::toString);
      for (SealedWork work : cluster.state().all(SealedWork.class)) {
        assertTrue(finish(work.query()).state().ended(), request::toString);
      }
      save("later", REACH);
    }

    private List<?> whatUsersSee() {
      Catalogue state = cluster.state();
      return List.of(
          state.policy(),
          Stream.of(DatasetEntry.class, TablePin.class, Member.class, RefreshEntry.class)
              .map(state::all)
              .toList(),
          state.all(SubmissionEntry.class).stream()
              .filter(query -> !query.isClustering())
              .map(query -> state.find(QueryOutcome.class, query.query()))
              .toList());
    }

    private void throwIfNew(String method) {
      if (place.isEmpty()
          && !tried.contains(method)
          && (MethodHook.isInside("Leader.begin")
              || (!method.contains(".Leader.") && MethodHook.isInside("PendingRequests.poll")))
          && Stream.of("forAllItems", "<clinit>", "requireRightFolders")
              .noneMatch(MethodHook::isInside)) {
        tried.add(method);
        place = Optional.of(method);
        throw new IllegalStateException("planted");
      }
    }
  }
}
