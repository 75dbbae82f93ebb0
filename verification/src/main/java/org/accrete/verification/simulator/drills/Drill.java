package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;

import java.util.function.Consumer;
import org.accrete.verification.simulator.Equipment;
import org.accrete.verification.simulator.Report;
import org.accrete.verification.simulator.Rig;
import org.accrete.verification.simulator.Scenario;
import org.accrete.verification.simulator.world.Pace;

/** Every drill, and the cluster that it is played on. */
public enum Drill {
  ONE_CRASH(Equipment.slow(5), Crashes::lateInALongStage),
  ONE_CRASH_SHORT_OF_MEMORY(Equipment.slow(5).shortOfMemory(), Crashes::lateInALongStage),
  BLACKOUT(Equipment.slow(5), Crashes::ofEveryMachine),
  CRASH_AFTER_HANDOVER(Equipment.slow(5), Crashes::justAfterAHandover),
  INSTANT_RESTART(Equipment.slow(5), Crashes::overBeforeTheEviction),
  RUN_OF_CRASHES(Equipment.slow(5), Crashes::throughoutAQuery),
  LONG_FIRING(Equipment.slow(5), Crashes::throughoutALongFiring),
  STAGE_GIVEN_UP(Equipment.slow(6), Crashes::ofBothHolders),

  POWER_RETURNS(Equipment.of(6), Returns::afterAPowerCut),
  BRIEF_EVICTION(Equipment.slow(5), Returns::beforeItsWorkerNotices),
  SHARE_RETURNS(Equipment.of(8), Returns::besideASlowNode),

  RISING_COUNT(Equipment.of(3), Waste::joinsBehindACount),
  SLOW_FOLLOWER(Equipment.slow(4), Waste::checkpointsForASlowFollower),
  MANY_LINKS(Equipment.of(24).at(Pace.CROWDED), Waste::packetsAmongManyNodes),

  SNAPSHOT_ASKED_AT_ONCE(Equipment.slow(4), Snapshots::askedManyTimesAtOnce),
  SNAPSHOT_OF_NOTHING_NEW(Equipment.slow(4), Snapshots::askedWhileNothingIsNew),
  SNAPSHOT_AT_A_DEAF_NODE(Equipment.slow(5), Snapshots::askedAtADeafNode),
  SNAPSHOT_AND_WRONG_CLOCKS(Equipment.slow(4), Snapshots::keptByLeadersWithWrongClocks),
  SNAPSHOT_WITHOUT_HOLDERS(Equipment.slow(6), Snapshots::whoseHoldersAreAway),

  SECOND_CRASH(Equipment.slow(6), Rewinds::interruptedByASecondCrash),
  EPOCH_WHILE_REDOING(Equipment.slow(5), Rewinds::interruptedByAnElection),
  NARROWED_JOIN(Equipment.slow(5), Rewinds::pastFactsThatHaveYetToFire),

  RACING_WAVES(
      Equipment.of(5).at(Pace.INSTANT).withGenerationsOf(MILLISECOND), Windows::whileAWaveIsOut),
  LINKS_SEAL(Equipment.of(5), Windows::asLinksSeal),
  PILE_SETTLES(
      Equipment.slow(4).withGenerationsOf(10 * MILLISECOND), Windows::afterAPileHasSettled);

  private record Play(Drill drill, long seed) implements Scenario {
    @Override
    public String arguments() {
      return "--drill " + drill + " --seed " + seed;
    }

    @Override
    public Report run() {
      return Rig.play(this, drill.equipment, drill.script);
    }
  }

  // Both are immutable.
  @SuppressWarnings("ImmutableEnumChecker")
  private final Equipment equipment;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Consumer<Rig> script;

  Drill(Equipment equipment, Consumer<Rig> script) {
    this.equipment = equipment;
    this.script = script;
  }

  public Scenario seeded(long seed) {
    return new Play(this, seed);
  }
}
