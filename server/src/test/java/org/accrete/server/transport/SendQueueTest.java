package org.accrete.server.transport;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.accrete.core.env.Network.Traffic;
import org.accrete.core.memory.HeapBudget;
import org.junit.jupiter.api.Test;

class SendQueueTest {
  @Test
  void largeRepliesAreShedBeforeTheyCrowdOutHeartbeats() {
    SendQueue queue = new SendQueue(new HeapBudget(90 << 20));
    byte[] reply = new byte[1 << 20];
    assertTrue(queue.offer(Traffic.LARGE_REPLIES, reply));
    for (int i = 0; i < 100; i++) {
      queue.offer(Traffic.LARGE_REPLIES, reply);
    }

    assertFalse(queue.offer(Traffic.LARGE_REPLIES, reply));
    assertTrue(SendQueue.isSheddable(Traffic.LARGE_REPLIES));
    assertTrue(queue.offer(Traffic.CONTROL, new byte[100]));
  }
}
