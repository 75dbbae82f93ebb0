package org.accrete.control.health;

import java.util.Optional;
import org.accrete.control.message.HealthMessage.TestResult;

/**
 * A short measurement of one resource of this node, which is under way.
 *
 * <p>A test adds enough load to saturate the resource, and counts all that the resource does
 * meanwhile, for queries too. So a node that is merely busy with a hub tests as well as any.
 */
interface SpeedTest {
  long DURATION_NANOS = 500_000_000;

  /** Moves the test on, and gives its result once it is over. */
  Optional<TestResult> poll();
}
