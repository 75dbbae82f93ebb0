package org.accrete.benchmarks.series;

import java.util.List;

/** The columns of a machine's samples. Each only grows. Times are the kernel's ticks. */
enum Counter {
  MILLIS,
  /** The node's workers, with their spinning, and the threads that read, sort and seal. */
  COMPUTING,
  /** The node's network threads, and all that ran outside the node, such as tunnels. */
  SENDING,
  /** The node's disk threads, and idle time with a request to the disk outstanding. */
  ON_DISK,
  /** The JVM, and the node's other threads. */
  UPKEEP,
  /** What the host gave to other virtual machines. */
  STOLEN,
  WAITING,
  SENT_KB,
  SENT_PACKETS,
  WRITTEN_KB,
  READ_KB;

  /** Together they are all the time of the node's processors. */
  static final List<Counter> SHARES = List.of(COMPUTING, SENDING, ON_DISK, UPKEEP, STOLEN, WAITING);
}
