/**
 * Streaming a partition's changes to its followers, and restoring it from them. Start at {@link
 * Streamer}.
 */
package org.accrete.engine.checkpoint;
