/**
 * Waves, and what the leader concludes from them: rewinds, drained generations, the end. Start at
 * {@link Conductor}.
 */
package org.accrete.engine.wave;
