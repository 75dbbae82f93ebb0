package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.base.world.NodeId;
import org.accrete.control.message.Message;
import org.accrete.control.reign.Census;
import org.accrete.control.reign.Journal;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.Identity;
import org.accrete.control.state.Member;
import org.accrete.control.state.Roster;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Submission;
import org.accrete.control.state.Work;
import org.accrete.engine.port.Progress;
import org.jspecify.annotations.Nullable;

/**
 * Starts epochs. Any fault is handled one way: the members are changed, the seats of the lost are
 * filled, and the epoch rises, all in one commit.
 *
 * <p>A process is a member only from an epoch that began after it started, since admitting it is
 * what starts that epoch. So no node ever acts on orders that its earlier incarnation had.
 */
public final class Membership {
  /** After a restart of everything, how long the slowest node is waited for, in usual silences. */
  private static final int SILENCES_TO_MUSTER = 4;

  private static final long LONGEST_WAIT_FOR_REDO_MILLIS = 20_000;

  /** Is told of each fault that may have cost work. */
  public interface Faults {
    void occurred(String cause, long atMillis);
  }

  private record BrokenLink(NodeId from, NodeId to, long epoch, long atMillis) {}

  private final LeaderContext context;
  private final Journal journal;
  private final Catalogue state;
  private final Census census;
  private final Seating seating;
  private final Faults faults;
  private final Detector detector;
  private final RollCall rollCall;
  private final Applicants applicants;
  private final Damper damper = new Damper();
  private final NodeId predecessor;
  private final long takeoverFaultMillis;
  private final long musterUntilMillis;
  private boolean mustering = true;
  private long admitAtMillis;
  private long redoUntilMillis;
  private @Nullable BrokenLink brokenLink;

  /** Takes over. */
  public Membership(
      LeaderContext context,
      Journal journal,
      Census census,
      Seating seating,
      Faults faults,
      Succession succession) {
    this.context = context;
    this.journal = journal;
    this.state = journal.state();
    this.census = census;
    this.seating = seating;
    this.faults = faults;
    this.detector =
        new Detector(state::roster, context.timings(), context.scheduler(), context.post());
    this.rollCall =
        new RollCall(
            state::roster,
            () -> census.underReplicated() == 0,
            context.timings(),
            context.scheduler(),
            context.post(),
            succession.rollLimitNanos());
    this.applicants = new Applicants(context.post(), context.timings());
    Epoch last = state.epoch();
    predecessor = last.leader();
    journal.put(new Epoch(last.number(), context.self().id(), last.audit(), last.redundant()));
    OptionalLong leaderSilentNanos = succession.silentNanos();
    long silentNanos = predecessor.equals(context.self().id()) ? 0 : leaderSilentNanos.orElse(0);
    boolean restarted = !isMember(context.self());
    takeoverFaultMillis =
        leaderSilentNanos.isPresent()
            ? journal.millis() - silentNanos / 1_000_000
            : journal.inheritedMillis();
    musterUntilMillis =
        journal.millis()
            + (restarted ? SILENCES_TO_MUSTER * context.timings().silenceNanos() / 1_000_000 : 0);
    detector.accuse(predecessor, silentNanos);
    if (succession.rollLimitNanos().isPresent() && silentNanos > 0) {
      rollCall.succeed(predecessor, silentNanos);
    }
    if (restarted) {
      detector.probeAll();
    }
  }

  /** Whether this leader has started its first epoch. Until then it must commit nothing. */
  public boolean reigns() {
    return !mustering;
  }

  public void hello(Identity identity) {
    if (!isMember(identity) && !identity.id().equals(context.self().id())) {
      applicants.knock(identity);
    }
  }

  public void echo(NodeId from, long incarnation) {
    if (state.roster().isLive(from, incarnation)) {
      detector.heard(from);
      rollCall.heard(from);
    } else {
      detector.replaced(from);
      rollCall.heardTooLate();
      applicants.echo(from, incarnation, journal.millis());
    }
  }

  public void suspicion(NodeId from, Message.Suspicion suspicion) {
    long epoch = state.epoch().number();
    if (suspicion.symptom() == Message.Symptom.SILENT || suspicion.epoch() == epoch) {
      detector.suspicion(from, suspicion);
      if (suspicion.symptom() != Message.Symptom.SILENT
          && (brokenLink == null || brokenLink.epoch != epoch)) {
        brokenLink = new BrokenLink(from, suspicion.peer(), epoch, journal.millis());
      }
    }
  }

  /** This node's own connection to the peer was refused. */
  public void refused(NodeId peer) {
    if (!mustering) {
      detector.refused(peer);
    }
  }

  /** Starts an epoch with the same members. */
  public void startEpoch(String cause, long faultMillis) {
    fault(cause, faultMillis);
    journal.put(state.epoch().next());
  }

  public boolean isJoining(NodeId node) {
    return state.roster().isLive(node) ? !census.knows(node) : applicants.isWaiting(node);
  }

  public void step() {
    List<Detector.Loss> overdue = rollCall.step(oldestQueryNanos());
    List<Detector.Loss> judged = detector.judge();
    List<Detector.Loss> losses = judged.isEmpty() ? overdue : judged;
    if (mustering) {
      muster(losses);
      return;
    }
    List<Identity> joiners = List.of();
    if (!losses.isEmpty() || (journal.millis() >= admitAtMillis && !canApplicantsWait())) {
      joiners = applicants.open(journal.millis());
    }
    if (!losses.isEmpty() || !joiners.isEmpty()) {
      change(losses, joiners);
    } else if (brokenLink != null
        && isAllThatIsWrong(brokenLink)
        && damper.allows(brokenLink.atMillis, journal.millis())) {
      String cause = "the link from " + brokenLink.from + " to " + brokenLink.to + " broke";
      startEpoch(cause, brokenLink.atMillis);
    }
    seating.followDisks().ifPresent(cause -> startEpoch(cause, journal.millis()));
  }

  /**
   * Admitting a node rewinds every stage, so it waits a little for those that are making up for a
   * fault. Not if a stage may need its files, if it may have to lead, if its last process still
   * counts as a member, or if its eviction was a mistake to learn from.
   */
  private boolean canApplicantsWait() {
    long now = journal.millis();
    if (now >= redoUntilMillis || !seating.canSpareANode() || !census.unavailable().isEmpty()) {
      return false;
    }
    List<Progress> stages =
        state.all(Stage.class).stream()
            .flatMap(stage -> context.progress().apply(stage.id()).stream())
            .toList();
    return stages.stream().anyMatch(Progress::redoing)
        && stages.stream().noneMatch(stage -> stage.phase() == Progress.Phase.RECOVERING)
        && !applicants.anyMatch(node ->
            context.coordinators().contains(node)
                || state.roster().isLive(node)
                || applicants.briefAbsenceNanos(node, now).isPresent());
  }

  /**
   * A leader that has itself just started waits for the others, which are probably starting too.
   * Evicting them one by one would give their partitions to nodes that hold none of the files.
   */
  private void muster(List<Detector.Loss> losses) {
    if (journal.millis() < musterUntilMillis
        && state.roster().liveIds().stream()
            .anyMatch(node -> detector.doubts(node) && !applicants.isWaiting(node))) {
      return;
    }
    if (state.epoch().number() > 0) {
      fault("leader " + predecessor + " was replaced", takeoverFaultMillis);
    }
    List<Identity> joiners = new ArrayList<>(applicants.open(journal.millis()));
    if (!isMember(context.self())) {
      joiners.add(context.self());
    }
    change(losses, joiners);
    mustering = false;
  }

  private void change(List<Detector.Loss> losses, List<Identity> joiners) {
    Roster before = state.roster();
    Set<NodeId> restarted = new TreeSet<>();
    for (Identity joiner : joiners) {
      if (before.isLive(joiner.id())) {
        restarted.add(joiner.id());
        long heardMillis = journal.millis() - detector.silence(joiner.id()) / 1_000_000;
        fault("node " + joiner.id() + " restarted", mustering ? takeoverFaultMillis : heardMillis);
      }
      admit(joiner);
    }
    losses.stream().filter(loss -> !restarted.contains(loss.node())).forEach(this::evict);
    Roster after = state.roster();
    Epoch next = after.epoch().next();
    boolean redundant = next.redundant() || after.hosts(after.liveIds().stream()) > 1;
    journal.put(new Epoch(next.number(), next.leader(), next.audit(), redundant));
    seating.membersChanged(restarted, !joiners.isEmpty());
    journal.announce("epoch " + next.number() + " has " + after.live().size() + " nodes");
  }

  private void admit(Identity joiner) {
    Optional<Member> earlier = state.find(Member.class, joiner.id().address());
    if (earlier.map(Member::identity).equals(Optional.of(joiner))) {
      applicants
          .briefAbsenceNanos(joiner.id(), journal.millis())
          .ifPresent(nanos -> detector.misjudged(joiner.id(), nanos));
    }
    journal.put(new Member(joiner, true, earlier.map(Member::draining).orElse(false)));
    journal.announce("node " + joiner.id() + " joined");
    detector.forget(joiner.id());
    rollCall.forget(joiner.id());
    census.forget(joiner.id());
    admitAtMillis = journal.millis() + context.timings().admissionNanos() / 1_000_000;
  }

  private void evict(Detector.Loss loss) {
    Member member = state.find(Member.class, loss.node().address()).orElseThrow();
    if (member.draining() && !seating.seats(member.id())) {
      journal.remove(member);
    } else {
      journal.put(new Member(member.identity(), false, member.draining()));
    }
    detector.forget(loss.node());
    rollCall.forget(loss.node());
    census.forget(loss.node());
    applicants.evicted(loss, journal.millis());
    fault(loss.cause(), journal.millis() - loss.agoNanos() / 1_000_000);
  }

  private OptionalLong oldestQueryNanos() {
    return state.all(Work.class).stream()
        .mapToLong(work -> state.get(Submission.class, work.query()).atMillis())
        .map(atMillis -> (journal.millis() - atMillis) * 1_000_000)
        .max();
  }

  private void fault(String cause, long atMillis) {
    journal.announce(cause);
    faults.occurred(cause, atMillis);
    redoUntilMillis = journal.millis() + LONGEST_WAIT_FOR_REDO_MILLIS;
  }

  /** If either end has died instead, its eviction will start the epoch. */
  private boolean isAllThatIsWrong(BrokenLink link) {
    return link.epoch == state.epoch().number()
        && Stream.of(link.from, link.to)
            .allMatch(end -> state.roster().isLive(end) && !detector.doubts(end));
  }

  private boolean isMember(Identity identity) {
    return state.roster().isLive(identity.id(), identity.incarnation());
  }
}
