/** One checker for each promise in {@code docs/promises.md} that a record can refute. */
package org.accrete.verification.faults.promises;
