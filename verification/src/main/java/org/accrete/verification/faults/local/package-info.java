/** The faults that can be done to a cluster of processes on this machine. */
package org.accrete.verification.faults.local;
