/** Waves, and what the leader concludes from them: rewinds, drained generations, the end. */
package org.accrete.engine.wave;
