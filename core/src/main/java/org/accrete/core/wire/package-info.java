/**
 * Records as bytes: {@link Codec} for messages, and {@link StoredCodec} for what is kept on disk.
 * Facts travel as columns instead.
 */
package org.accrete.core.wire;
