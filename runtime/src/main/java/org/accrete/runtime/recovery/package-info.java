/**
 * Streaming a partition's changes to its followers, and restoring it from them. Start at {@link
 * CheckpointSender}.
 */
package org.accrete.runtime.recovery;
