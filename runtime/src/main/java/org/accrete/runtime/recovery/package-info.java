/**
 * Streaming a partition's changes to its backups, and restoring it from them. Start at {@link
 * CheckpointSender}.
 *
 * <p>The other half of a recovery is the rewind. The package {@code progress} chooses it, and
 * {@code partition} applies it.
 */
package org.accrete.runtime.recovery;
