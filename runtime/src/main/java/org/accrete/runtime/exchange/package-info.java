/**
 * Moving rows between partitions: routing, merging at the sender, batches and credit. Start at
 * {@link Outbox}.
 */
package org.accrete.runtime.exchange;
