package org.accrete.benchmarks;

/** How a machine is lost. */
public enum NodeLoss {
  /** SIGSTOP: no connection is reset, so only missed heartbeats give it away. */
  SILENT,
  /** SIGKILL. */
  CRASH,
  NONE
}
