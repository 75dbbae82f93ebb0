/**
 * A few real engines in one thread, over a fake network, disks, clock and coordinators. Nothing in
 * it is random. Start at {@link org.accrete.runtime.harness.TranscriptsTest}.
 */
package org.accrete.runtime.harness;
