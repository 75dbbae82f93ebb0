package org.accrete.server.process;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds threads that wait for a page of a mapped file. That is no call to the disk, so nothing else
 * times it. Such a thread seems to be running, but is given no processor time.
 */
final class PageWaits {
  private record Sighting(long cpuNanos, long sinceNanos) {}

  private final ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
  private final Map<Thread, Sighting> sightings = new HashMap<>();

  /** The longest present wait among the threads, by a clock that stands while the process does. */
  synchronized long longestNanos(List<AgentThread> agents, long nowNanos) {
    long longest = 0;
    for (AgentThread agent : agents) {
      Thread thread = agent.thread();
      long cpuNanos = clocks.getThreadCpuTime(thread.threadId());
      Sighting last = sightings.get(thread);
      if (last == null
          || last.cpuNanos != cpuNanos
          || agent.step() == 0
          || thread.getState() != Thread.State.RUNNABLE) {
        sightings.put(thread, new Sighting(cpuNanos, nowNanos));
      } else {
        longest = Math.max(longest, nowNanos - last.sinceNanos);
      }
    }
    return longest;
  }
}
