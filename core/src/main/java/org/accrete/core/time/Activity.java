package org.accrete.core.time;

import java.util.Arrays;
import java.util.List;

/** What a processor's time can go on. Together these take all of it. */
public enum Activity {
  /** Workers, and the threads that parse, sort and seal. */
  COMPUTING,
  /** The network's threads, in both directions and with encryption. */
  SENDING,
  /** The disk's threads, and time in which a processor stood idle for the disk. */
  DISK,
  /** The JVM's compiler and collector, consensus and control. */
  UPKEEP,
  /** Time that the node could not have: other processes or tenants took it, or it was stopped. */
  STOLEN,
  /** Idle until other nodes give it something to do, or finish. */
  WAITING_FOR_WORK,
  /** It has rows to send, and their receivers are behind. */
  WAITING_FOR_CREDIT,
  WAITING_FOR_CHECKPOINT,
  /** Its input has not reached it. */
  WAITING_FOR_INPUT,
  WAITING_FOR_RECOVERY,
  /** What it has made is not yet on enough other nodes. */
  WAITING_FOR_COPY;

  public static final List<Activity> ALL = List.of(values());
  public static final List<Activity> WAITS =
      Arrays.stream(values()).filter(Activity::isWaiting).toList();

  public boolean isWaiting() {
    return compareTo(WAITING_FOR_WORK) >= 0;
  }
}
