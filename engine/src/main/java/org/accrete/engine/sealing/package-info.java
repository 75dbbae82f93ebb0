/** Turning stores into durable tables, with exact aggregates. Start at {@link Sealing}. */
package org.accrete.engine.sealing;
