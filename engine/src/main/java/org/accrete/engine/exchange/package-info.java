/** Moving rows between partitions: routing, merging at the sender, batches and credit. */
package org.accrete.engine.exchange;
