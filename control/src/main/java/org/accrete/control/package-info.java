/**
 * One node, put together from the engine, storage and the control plane. No I/O. Start at {@link
 * Node}.
 */
package org.accrete.control;
