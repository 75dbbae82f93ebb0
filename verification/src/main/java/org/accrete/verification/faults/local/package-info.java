/**
 * The faults that can be done to a cluster of processes on this machine. Start at {@link
 * LocalFaultInjector}.
 */
package org.accrete.verification.faults.local;
