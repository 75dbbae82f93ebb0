/**
 * The state of one partition of one stage, and what a rewind does to it. Start at {@link
 * Partition}.
 */
package org.accrete.runtime.partition;
