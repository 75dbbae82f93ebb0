/** Streaming a partition's changes to its followers, and restoring it from them. */
package org.accrete.engine.checkpoint;
