/** Turning stores into durable tables, with exact aggregates. Start at {@link SealJob}. */
package org.accrete.runtime.output;
