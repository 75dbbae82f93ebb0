/**
 * What Accrete promises, one class each. A promise sees only what clients saw, as {@link
 * org.accrete.verification.simulator.promises.Observation}s, and throws when it is broken.
 */
package org.accrete.verification.simulator.promises;
