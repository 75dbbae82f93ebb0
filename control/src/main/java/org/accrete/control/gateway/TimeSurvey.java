package org.accrete.control.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.TimeAnswers;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlMessage.TimeAnswer;
import org.accrete.control.message.ControlMessage.TimeQuestion;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.tree.ControlTree;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.routing.SpanningTree;
import org.accrete.core.time.NodeTime;
import org.accrete.core.time.TimeHistory;
import org.accrete.core.time.WorkPhases;
import org.accrete.core.wire.Codec;

/**
 * Asks the nodes where their time went, and answers that question for this node. The leader takes
 * no part, and nothing is sent unless a client asks.
 *
 * <p>The question goes to the head of each branch of the control tree, which passes it on and the
 * answers back. So the asking node opens a few dozen links at most. Any frame may be dropped: those
 * who have not answered are asked again, and are left out in the end.
 */
public final class TimeSurvey {
  private static final long REPEAT_NANOS = 750_000_000;
  private static final long PATIENCE_NANOS = 3_000_000_000L;

  /** A node dates the phases by when the question reaches it, so a slower answer is a stopgap. */
  private static final long PROMPT_MILLIS = 400;

  /** Bounds the memory of answers. Further surveys are refused as unavailable. */
  private static final int MOST_AWAITED_ANSWERS = 1024;

  private static final int SURVEYS_ALWAYS_ALLOWED = 2;

  private static final class Survey {
    final CompletableFuture<TimeAnswers> outcome;
    final WorkPhases work;
    final long beganNanos;
    final List<NodeId> members;
    final List<List<NodeId>> branches;
    final Set<NodeId> awaited = new HashSet<>();
    final Map<NodeId, List<NodeTime>> answers = new HashMap<>();
    int rounds;

    Survey(
        CompletableFuture<TimeAnswers> outcome,
        WorkPhases work,
        long beganNanos,
        List<NodeId> members,
        List<List<NodeId>> branches) {
      this.outcome = outcome;
      this.work = work;
      this.beganNanos = beganNanos;
      this.members = members;
      this.branches = branches;
      branches.forEach(awaited::addAll);
    }

    WorkPhases workAt(long nowNanos) {
      return work.after((nowNanos - beganNanos) / 1_000_000);
    }
  }

  private final NodeId self;
  private final int fanOut;
  private final TimeHistory history;
  private final Supplier<Catalogue> state;
  private final Network network;
  private final Executor controlThread;
  private final LongSupplier clock;
  private final Map<Long, Survey> open = new LinkedHashMap<>();
  private long lastId;

  /** Only {@link #take} may be called off the control thread. */
  public TimeSurvey(
      NodeId self,
      long incarnation,
      int fanOut,
      TimeHistory history,
      Supplier<Catalogue> state,
      Network network,
      Executor controlThread,
      LongSupplier clock) {
    this.self = self;
    this.fanOut = fanOut;
    this.history = history;
    this.state = state;
    this.network = network;
    this.controlThread = controlThread;
    this.clock = clock;
    lastId = incarnation;
  }

  /** Asks all members, or only one. It completes within about three seconds. */
  CompletableFuture<TimeAnswers> take(WorkPhases work, Optional<NodeId> only) {
    CompletableFuture<TimeAnswers> outcome = new CompletableFuture<>();
    long nowNanos = clock.getAsLong();
    controlThread.execute(() -> begin(outcome, work.untitled(), only, nowNanos));
    return outcome;
  }

  public void step() {
    long nowNanos = clock.getAsLong();
    open.entrySet().removeIf(each -> advance(each.getKey(), each.getValue(), nowNanos));
  }

  public void asked(NodeId from, TimeQuestion question) {
    TimeQuestion onward =
        new TimeQuestion(question.id(), question.asker(), question.work(), List.of());
    question.passTo().forEach(node -> send(node, onward));
    List<NodeTime> times = history.during(question.work(), clock.getAsLong());
    send(
        from,
        new TimeAnswer(question.id(), question.asker(), self, question.work().ageMillis(), times));
  }

  public void answered(TimeAnswer answer) {
    Survey survey = open.get(answer.id());
    if (!answer.asker().equals(self)) {
      send(answer.asker(), answer);
    } else if (survey != null && survey.awaited.contains(answer.node())) {
      survey.answers.put(answer.node(), answer.times());
      if (survey.workAt(clock.getAsLong()).ageMillis() - answer.ageMillis() <= PROMPT_MILLIS) {
        survey.awaited.remove(answer.node());
      }
    }
  }

  private void begin(
      CompletableFuture<TimeAnswers> outcome, WorkPhases work, Optional<NodeId> only, long nanos) {
    List<NodeId> members = state.get().members().stream().map(Member::id).toList();
    if (members.isEmpty()) {
      outcome.completeExceptionally(Refusal.unavailable("this node has not joined the cluster"));
    } else if (only.filter(node -> !members.contains(node)).isPresent()) {
      outcome.completeExceptionally(
          Refusal.notFound("unknown node '" + only.get() + "'; see accrete cluster status"));
    } else if (open.size()
        >= Math.max(SURVEYS_ALWAYS_ALLOWED, MOST_AWAITED_ANSWERS / members.size())) {
      outcome.completeExceptionally(
          Refusal.unavailable("this node is making other profiles; try again"));
    } else {
      List<NodeId> asked = only.map(List::of).orElse(members);
      List<List<NodeId>> branches = only.isPresent() ? List.of(asked) : branches();
      open.put(++lastId, new Survey(outcome, work, nanos, asked, branches));
    }
  }

  /** The live nodes. Each branch begins with its head, and the leader is one by itself. */
  private List<List<NodeId>> branches() {
    SpanningTree tree = ControlTree.of(state.get().view(), fanOut);
    List<List<NodeId>> branches = new ArrayList<>();
    for (NodeId root : tree.order().stream().limit(1).toList()) {
      branches.add(List.of(root));
      for (NodeId head : tree.children(root)) {
        List<NodeId> branch = new ArrayList<>(List.of(head));
        for (int i = 0; i < branch.size(); i++) {
          branch.addAll(tree.children(branch.get(i)));
        }
        branches.add(branch);
      }
    }
    return branches;
  }

  /** Returns whether the survey has ended. */
  private boolean advance(long id, Survey survey, long nowNanos) {
    long elapsedNanos = nowNanos - survey.beganNanos;
    if (survey.awaited.isEmpty() || (survey.rounds > 0 && elapsedNanos >= PATIENCE_NANOS)) {
      survey.outcome.complete(new TimeAnswers(survey.members, survey.answers));
      return true;
    } else if (elapsedNanos >= survey.rounds * REPEAT_NANOS) {
      survey.branches.forEach(branch -> ask(id, survey, branch, nowNanos));
      survey.rounds++;
    }
    return false;
  }

  /** If a branch's head is silent, the others take turns in its place. */
  private void ask(long id, Survey survey, List<NodeId> branch, long nowNanos) {
    List<NodeId> awaited = new ArrayList<>(branch);
    awaited.retainAll(survey.awaited);
    if (!awaited.isEmpty()) {
      NodeId head =
          survey.awaited.contains(branch.getFirst())
              ? awaited.get(survey.rounds % awaited.size())
              : branch.getFirst();
      awaited.remove(head);
      send(head, new TimeQuestion(id, self, survey.workAt(nowNanos), awaited));
    }
  }

  private void send(NodeId to, ControlMessage message) {
    network.send(to, Network.Traffic.LARGE_REPLIES, Codec.encode(ControlMessage.class, message));
  }
}
