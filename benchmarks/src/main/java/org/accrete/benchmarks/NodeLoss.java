package org.accrete.benchmarks;

/** How a machine is lost. */
public enum NodeLoss {
  /** SIGSTOP: no connection is reset, so only missed heartbeats give it away. */
  SILENT,
  /** SIGKILL. */
  CRASH,
  /** A line on standard error asks somebody else to do it. */
  ANNOUNCED,
  NONE
}
