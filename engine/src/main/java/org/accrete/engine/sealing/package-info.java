/** Turning stores into durable tables, with exact aggregates. */
package org.accrete.engine.sealing;
