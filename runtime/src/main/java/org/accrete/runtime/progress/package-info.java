/**
 * Waves, and what the leader concludes from them: rewinds, drained generations, the end. Start at
 * {@link StageCoordinator}.
 */
package org.accrete.runtime.progress;
