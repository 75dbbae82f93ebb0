/**
 * Finds sick nodes: those that answer heartbeats, but whose processors, disk or link are slow or
 * hung. Every node runs a {@link HealthMonitor}. Start at the leader's {@link FailSlowDetector}.
 */
package org.accrete.control.health;
