/** One checker for each promise in {@code verification/README.md} that a record can refute. */
package org.accrete.verification.faults.promises;
