package org.accrete.control.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.data.Datasets;
import org.accrete.control.data.Loads;
import org.accrete.control.data.Sweeper;
import org.accrete.control.membership.Membership;
import org.accrete.control.membership.Seating;
import org.accrete.control.membership.Succession;
import org.accrete.control.message.FileReport;
import org.accrete.control.message.Message;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.control.query.Queries;
import org.accrete.control.reign.Census;
import org.accrete.control.reign.DeferredReply;
import org.accrete.control.reign.Journal;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.state.Identity;
import org.accrete.control.state.Member;
import org.accrete.control.state.Roster;
import org.accrete.control.state.Seats;
import org.accrete.engine.port.Decisions;

/**
 * One reign of one coordinator. It starts from the committed state alone and with a new epoch, and
 * is thrown away whole when it ends, so there is no stepping down to get wrong.
 */
public final class Leader {
  /** How long a commit is held back for a plan that could join it. */
  private static final long PLANNING_GRACE_NANOS = 5_000_000;

  private final LeaderContext context;
  private final Journal journal;
  private final Census census;
  private final Seating seating;
  private final Membership membership;
  private final Datasets datasets;
  private final Loads loads;
  private final Queries queries;
  private final Sweeper sweeper;
  private final Decisions decisions;
  private final OpenRequests requests;
  private long flushBy = Long.MAX_VALUE;

  /**
   * Begins a reign.
   *
   * @param author different for every reign of every node
   */
  public Leader(
      LeaderContext context,
      long author,
      Succession succession,
      Consumer<Message.Update> publisher) {
    this.context = context;
    journal = new Journal(context, author, publisher);
    census = new Census(journal.state());
    seating = new Seating(context, journal, census);
    datasets = new Datasets(journal);
    loads = new Loads(journal, census, seating, datasets);
    queries = new Queries(context, journal, census, seating, datasets);
    sweeper = new Sweeper(journal);
    membership = new Membership(context, journal, census, seating, queries::setBack, succession);
    decisions =
        queries.decisions(_ -> membership.startEpoch("a message was lost", journal.millis()));
    requests = new OpenRequests(journal, context.post());
  }

  public boolean isDeposed() {
    return journal.failed();
  }

  public Membership membership() {
    return membership;
  }

  public void report(FileReport report) {
    census.record(report);
  }

  public void decide(Consumer<Decisions> decision) {
    if (membership.reigns()) {
      decision.accept(decisions);
    }
  }

  public void ask(NodeId from, Message.Ask ask) {
    if (membership.reigns()) {
      requests.accept(from, ask, () -> begin(from, ask.request()));
    } else {
      context.post().send(from, new Message.Tell(ask.id(), new Reply.Working()));
    }
  }

  public void step() {
    membership.step();
    if (!membership.reigns()) {
      return;
    }
    seating.step();
    requests.step();
    queries.step();
    requests.step();
    loads.step();
    sweeper.step();
    long now = context.scheduler().nanos();
    flushBy = Math.min(flushBy, now + PLANNING_GRACE_NANOS);
    if (!queries.arePlanning() || now >= flushBy) {
      flushBy = Long.MAX_VALUE;
      journal.flush();
    }
  }

  private DeferredReply begin(NodeId from, Request request) {
    return switch (request) {
      case Request.DescribeCluster _ -> DeferredReply.of(new Reply.Cluster(describe()));
      case Request.Drain r -> done(() -> seating.drain(r.caller(), r.node(), r.draining()));
      case Request.BeginLoad r -> loads.begin(r.caller(), r.load());
      case Request.PlaceBlock r -> DeferredReply.of(loads.place(from, r));
      case Request.RecordBlock r -> done(() -> loads.record(r));
      case Request.CommitLoad r -> loads.commit(r.caller(), r.load(), r.blocks());
      case Request.AbortLoad r -> done(() -> loads.abort(r.caller(), r.load()));
      case Request.ListDatasets _ -> DeferredReply.of(new Reply.Datasets(datasets.statuses()));
      case Request.Drop r -> done(() -> datasets.drop(r.caller(), r.requestId(), r.dataset()));
      case Request.Submit r -> queries.submit(r.caller(), r.query());
      case Request.Explain r -> queries.explain(r.query());
      case Request.Await r -> queries.await(r.query(), r.patienceNanos());
      case Request.FindProgram r -> DeferredReply.of(queries.program(r.query()));
      case Request.ListQueries _ -> DeferredReply.of(queries.list());
      case Request.Cancel r -> DeferredReply.of(queries.cancel(r.caller(), r.query()));
      case Request.Forget r ->
          done(() -> queries.toForget(r.caller(), r.query()).ifPresent(sweeper::forget));
      case Request.TakeSnapshot r -> queries.snapshot(r.query());
      case Request.FindSnapshot r -> DeferredReply.of(queries.snapshot(r.query(), r.sequence()));
      case Request.FindResult r -> DeferredReply.of(queries.result(r.query()));
    };
  }

  private static DeferredReply done(Runnable action) {
    action.run();
    return DeferredReply.of(new Reply.Done());
  }

  private ClusterStatus describe() {
    Roster roster = journal.state().roster();
    Map<NodeId, List<Integer>> owned = new HashMap<>();
    Map<NodeId, Integer> held = new HashMap<>();
    for (Seats seats : roster.placement()) {
      owned.computeIfAbsent(seats.owner(), _ -> new ArrayList<>()).add(seats.partition());
      seats.holders().forEach(holder -> held.merge(holder, 1, Integer::sum));
    }
    List<ClusterStatus.NodeStatus> nodes = new ArrayList<>();
    for (Member member : journal.state().all(Member.class)) {
      Identity node = member.identity();
      ClusterStatus.State settled =
          member.live() ? ClusterStatus.State.UP : ClusterStatus.State.DOWN;
      nodes.add(
          new ClusterStatus.NodeStatus(
              node.id(),
              node.host(),
              node.pid(),
              node.dataDirectory(),
              node.workers(),
              membership.isJoining(node.id()) ? ClusterStatus.State.JOINING : settled,
              node.coordinator(),
              node.id().equals(roster.epoch().leader()),
              member.draining(),
              owned.getOrDefault(node.id(), List.of()),
              held.getOrDefault(node.id(), 0)));
    }
    return new ClusterStatus(
        roster.epoch().number(),
        roster.placement().size(),
        census.underReplicated(),
        seating.moving(),
        roster.epoch().redundant(),
        nodes);
  }
}
