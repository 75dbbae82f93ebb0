/**
 * Streaming a partition's changes to its backups, and restoring it from them. Start at {@link
 * CheckpointSender}.
 */
package org.accrete.runtime.recovery;
