package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.placement.Placement;
import org.accrete.control.placement.Speeds;
import org.accrete.control.reign.Census;
import org.accrete.control.reign.Journal;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Contents;
import org.accrete.control.state.Load;
import org.accrete.control.state.Member;
import org.accrete.control.state.Roster;
import org.accrete.control.state.Seats;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Work;
import org.accrete.engine.port.Progress;

/**
 * Keeps the placement whole and even.
 *
 * <p>Lost seats are filled at once. Evening out is never urgent: the nodes that should hold a
 * partition first become its followers, and once they have its parts and checkpoints, the handovers
 * are made together, when that disturbs running stages least.
 */
public final class Seating {
  /**
   * Work that has gone on for this long will probably go on long enough to gain from more workers.
   */
  private static final long LONG_STAGE_MILLIS = 10_000;

  /** On a cluster that is never idle, handovers wait no longer than this. */
  private static final long LONGEST_DELAY_MILLIS = 60_000;

  private static final int FEW_NODES = 8;

  private final Speeds speeds = new Speeds();
  private final LeaderContext context;
  private final Journal journal;
  private final Catalogue state;
  private final Census census;
  private final FullDisks fullDisks;
  private List<Seats> target = List.of();
  private List<Seats> moving = List.of();
  private boolean enrolled;
  private boolean gainful;
  private boolean awaitsSeal;
  private long aimedAtMillis;
  private long waitingSinceMillis;
  private List<Member> placedFor = List.of();

  public Seating(LeaderContext context, Journal journal, Census census) {
    this.context = context;
    this.journal = journal;
    this.state = journal.state();
    this.census = census;
    fullDisks = new FullDisks(journal, census);
  }

  /**
   * Whether tables can be made. While there are none, the partitions are counted and placed afresh
   * for the members of the moment, so a cluster need not be told how large it will be.
   */
  public boolean prepare() {
    Roster roster = state.roster();
    if (roster.placement().isEmpty()
        && 2 * roster.live().stream().filter(node -> node.identity().coordinator()).count()
            <= context.coordinators().size()) {
      return false;
    }
    if (holdsNothing() && !placedFor.equals(fullDisks.seatable())) {
      placedFor = fullDisks.seatable();
      int partitions =
          context.partitions() > 0 ? context.partitions() : Placement.partitionsFor(roster.live());
      roster.placement().stream().skip(partitions).forEach(journal::remove);
      moving = List.of();
      seat(Placement.fresh(partitions, placedFor), true);
    }
    return true;
  }

  /** How many partitions there are, or would be if a table were made now. */
  public int partitions() {
    Roster roster = state.roster();
    return roster.placement().isEmpty()
        ? Placement.partitionsFor(roster.live())
        : roster.placement().size();
  }

  public int moving() {
    return moving.size();
  }

  public void drain(Caller caller, NodeId node, boolean draining) {
    caller.mustOwn(Caller.OPERATOR.analyst(), "node " + node);
    Member member =
        state
            .find(Member.class, node.address())
            .orElseThrow(
                () -> Refusal.notFound("there is no node " + node + "; see cluster status"));
    Roster roster = state.roster();
    Stream<NodeId> staying =
        roster.live().stream().filter(m -> !m.draining() && !m.equals(member)).map(Member::id);
    if (draining && roster.hosts(staying) < roster.copies()) {
      throw Refusal.failed(
          "draining " + node + " would leave too few hosts for the data; add a node first");
    }
    if (member.draining() != draining) {
      journal.put(new Member(member.identity(), member.live(), draining));
      journal.put(state.epoch().nextAudit());
      membersChanged(Set.of(), true);
    }
  }

  public void step() {
    weigh();
    if (moving.isEmpty()) {
      return;
    }
    if (!enrolled) {
      if (state.count(Work.class) == 0 || journal.millis() - aimedAtMillis >= LONG_STAGE_MILLIS) {
        enrol(state.roster().placement());
      }
    } else if (state.all(Stage.class).stream().anyMatch(this::isLongAndSealing)) {
      awaitsSeal = true;
    } else if (awaitsSeal) {
      // Those that said they were ready have yet to fetch the new tables.
      awaitsSeal = false;
      journal.put(state.epoch().nextAudit());
    } else {
      handOverIfDue();
    }
  }

  /**
   * All handovers share an epoch if they can. But faults may keep adding to them, so those that are
   * ready do not wait long for the rest.
   */
  private void handOverIfDue() {
    long waitedMillis = journal.millis() - waitingSinceMillis;
    if (waitedMillis < LONGEST_DELAY_MILLIS
        && canSpareANode()
        && state.all(Stage.class).stream().anyMatch(this::isRedoing)) {
      return;
    }
    if (isGoodTime() && moving.stream().allMatch(this::isReady)) {
      handOver(moving);
    } else if (waitedMillis >= (gainful ? LONG_STAGE_MILLIS : LONGEST_DELAY_MILLIS)) {
      List<Seats> ready = moving.stream().filter(this::isReady).toList();
      if (2 * ready.size() >= moving.size()
          || (!ready.isEmpty() && waitedMillis >= LONGEST_DELAY_MILLIS)) {
        handOver(ready);
      }
    }
  }

  private void handOver(List<Seats> ready) {
    List<Seats> now = state.roster().placement();
    boolean ownersChange =
        ready.stream().anyMatch(seats -> !seats.owner().equals(now.get(seats.partition()).owner()));
    journal.announce(ready.size() + " partitions moved, to even out the load");
    List<Seats> next = ready.stream().map(aim -> towards(aim, now.get(aim.partition()))).toList();
    Set<Seats> moved = Set.copyOf(next);
    moving = moving.stream().filter(seats -> !moved.contains(seats)).toList();
    waitingSinceMillis = journal.millis();
    seat(moving.isEmpty() ? target : next, ownersChange);
  }

  /**
   * An owner has no recent checkpoint of its own partition, so it cannot go straight to being the
   * backup of a long stage. A follower that has one stays the backup until the old owner has too.
   */
  private Seats towards(Seats aim, Seats now) {
    if (!aim.followers().contains(now.owner()) || !hasLongStage()) {
      return aim;
    }
    List<NodeId> holders = aim.holders();
    now.followers().stream()
        .filter(node -> !holders.contains(node) && census.couldTakeOver(node, aim.partition()))
        .findFirst()
        .ifPresent(backup -> holders.add(1, backup));
    return Seats.of(aim.partition(), holders, aim.formers());
  }

  /**
   * Fills lost seats, and aims at an even placement.
   *
   * @param atOnce whether to start copying towards it now. A node that returns must be given its
   *     seats before it deletes its files; after a loss, the recovery needs the network more.
   */
  void membersChanged(Set<NodeId> restarted, boolean atOnce) {
    List<Member> live = fullDisks.seatable();
    List<Seats> repaired =
        Placement.repaired(state.roster().placement(), live, restarted, census::wasWhole);
    target = Placement.balanced(repaired, live);
    if (moving.isEmpty()) {
      waitingSinceMillis = journal.millis();
    }
    moving =
        target.stream()
            .filter(seats -> !seats.holders().equals(repaired.get(seats.partition()).holders()))
            .toList();
    gainful =
        Placement.isWorthAnEpoch(repaired, target, live)
            || live.stream().anyMatch(Member::draining);
    aimedAtMillis = journal.millis();
    enrolled = false;
    if (atOnce) {
      enrol(repaired);
    } else {
      seat(repaired, false);
    }
  }

  /**
   * Takes a full node's seats at once, as if it were lost, and says why if so: that needs an epoch.
   * A node that has room again gets its share as a new one would.
   */
  Optional<String> followDisks() {
    boolean returned = fullDisks.takeBack();
    Optional<String> spared = fullDisks.spareAnother();
    if (returned || spared.isPresent()) {
      membersChanged(Set.of(), spared.isEmpty());
    }
    return spared;
  }

  /** Moves partitions off nodes that have proved slow, unless other copying is under way. */
  private void weigh() {
    if (speeds.learn(state.all(Stage.class), context.progress(), state.roster().live())
        && moving.isEmpty()
        && census.underReplicated() == 0) {
      speeds
          .worthActingOn(state.roster())
          .ifPresent(rated -> {
            rated.forEach(journal::put);
            membersChanged(Set.of(), false);
          });
    }
  }

  /** Whether the node holds any partition. */
  boolean seats(NodeId node) {
    return state.roster().placement().stream().anyMatch(seats -> seats.holders().contains(node));
  }

  /** Makes the nodes that partitions are moving to their followers. */
  private void enrol(List<Seats> placement) {
    List<Seats> widened = new ArrayList<>();
    for (Seats now : placement) {
      Stream<NodeId> both =
          Stream.concat(now.holders().stream(), target.get(now.partition()).holders().stream());
      widened.add(Seats.of(now.partition(), both.distinct().toList(), now.formers()));
    }
    enrolled = true;
    seat(widened, false);
  }

  /** An owner and its only follower cannot change places in a long stage: see {@link #towards}. */
  private boolean isReady(Seats aim) {
    Seats now = state.roster().placement().get(aim.partition());
    boolean backupIsStale =
        towards(aim, now).followers().indexOf(now.owner()) == 0 && hasLongStage();
    return !backupIsStale
        && aim.holders().stream().allMatch(node -> census.couldTakeOver(node, aim.partition()));
  }

  /** Among few nodes, redoing without one of them costs more than the epoch that brings it back. */
  boolean canSpareANode() {
    return state.roster().live().size() > FEW_NODES;
  }

  /** A handover would rewind it again before it has made up for the last time. */
  private boolean isRedoing(Stage stage) {
    return context.progress().apply(stage.id()).filter(Progress::redoing).isPresent();
  }

  /** It can gain nothing from a handover, and would have to seal the moved partitions again. */
  private boolean isLongAndSealing(Stage stage) {
    return isLong(stage)
        && context
            .progress()
            .apply(stage.id())
            .filter(seen -> seen.phase() == Progress.Phase.SEALING)
            .isPresent();
  }

  private boolean hasLongStage() {
    return state.all(Stage.class).stream().anyMatch(this::isLong);
  }

  private boolean isLong(Stage stage) {
    return journal.millis() - stage.startedAtMillis() >= LONG_STAGE_MILLIS;
  }

  private boolean isGoodTime() {
    long now = journal.millis();
    return state.count(Stage.class) == 0
        || now - aimedAtMillis >= LONGEST_DELAY_MILLIS
        || (gainful && (now - aimedAtMillis >= LONG_STAGE_MILLIS || hasLongStage()));
  }

  private boolean holdsNothing() {
    return state.count(Contents.class) + state.count(Stage.class) == 0
        && state.all(Load.class).stream().allMatch(load -> load.phase() == Load.Phase.COMMITTED);
  }

  private void seat(List<Seats> placement, boolean newEpoch) {
    for (Seats seats : placement) {
      if (!state.find(Seats.class, seats.partition()).equals(Optional.of(seats))) {
        journal.put(seats);
      }
    }
    journal.put(newEpoch ? state.epoch().next() : state.epoch().nextAudit());
  }
}
