package org.accrete.control.membership;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Sickness;
import org.accrete.control.data.UncommittedState;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.junit.jupiter.api.Test;

class FullDiskExclusionsTest {
  @Test
  void aSickNodeThatIsDrainedLeavesRoomToSpareAnother() {
    WorkingState working = UncommittedState.of(new ManualClock());
    List<Member> members = Members.of(5, 1, 1);
    members.forEach(working::put);
    var exclusions = new FullDiskExclusions(working, new ReplicaTracker(working.state()));
    Sickness slow = new Sickness(Sickness.Resource.LINK, "its link is slow", true);
    Member sick = members.getLast().withSickness(Optional.of(slow));

    working.put(sick);
    assertFalse(exclusions.canDoWithout(Members.id(3)));
    working.put(sick.withDraining(true));
    assertTrue(exclusions.canDoWithout(Members.id(3)));
  }
}
