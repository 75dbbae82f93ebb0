package org.accrete.server.process;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.core.time.Activity;
import org.accrete.runtime.pass.PassEngine;

/**
 * The processor time of this process's threads, by what their names say that they do. A thread that
 * ends keeps the time that it had at the last reading.
 */
final class ThreadTimes {
  private static final Map<Activity, List<String>> PREFIXES =
      Map.of(
          Activity.COMPUTING,
          List.of(
              "worker-",
              PassEngine.THREAD_PREFIX,
              "compute-",
              "reader-",
              "http-",
              "planner-",
              "small-queries"),
          Activity.SENDING,
          List.of("network", "urgent", "lookups", "accept"),
          Activity.DISK,
          List.of("disk-", "storage", "checkpoint-receiver"));

  private record Seen(Activity activity, long nanos) {}

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final Map<Activity, Long> totals = new EnumMap<>(Activity.class);
  private Map<Long, Seen> seen = Map.of();

  void update() {
    long[] ids = threads.getAllThreadIds();
    long[] nanos = threads.getThreadCpuTime(ids);
    Map<Long, Seen> now = HashMap.newHashMap(ids.length);
    for (int i = 0; i < ids.length; i++) {
      Seen before = seen.get(ids[i]);
      before = before == null ? new Seen(activityOf(ids[i]), 0) : before;
      long latest = Math.max(before.nanos, nanos[i]);
      totals.merge(before.activity, latest - before.nanos, Long::sum);
      now.put(ids[i], new Seen(before.activity, latest));
    }
    seen = now;
  }

  long nanos(Activity activity) {
    return totals.getOrDefault(activity, 0L);
  }

  private Activity activityOf(long id) {
    ThreadInfo thread = threads.getThreadInfo(id);
    String name = thread == null ? "" : thread.getThreadName();
    return PREFIXES.entrySet().stream()
        .filter(each -> each.getValue().stream().anyMatch(name::startsWith))
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(Activity.UPKEEP);
  }
}
