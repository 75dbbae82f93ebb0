package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.accrete.control.message.ControlMessage;
import org.accrete.control.state.Members;
import org.junit.jupiter.api.Test;

/** A link breaks, and both of its ends live on. */
class BrokenLinkTest {
  private final LeaderFixture cluster = new LeaderFixture();

  /** A busy leader takes each answer to its probes together with the next complaint. */
  @Test
  void itsEpochEndsThoughTheComplaintKeepsBothEndsSuspect() {
    long epoch = cluster.state().epoch().number();
    cluster.repeatedSuspicions.put(
        Members.id(2),
        new ControlMessage.Suspicion(Members.id(3), ControlMessage.Symptom.LINK_BROKEN, epoch, 0));
    cluster.pass(200);

    assertEquals(epoch + 1, cluster.state().epoch().number());
    assertEquals(4, cluster.state().view().live().size());
  }
}
