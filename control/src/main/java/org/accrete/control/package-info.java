/** One node, put together from the engine, storage and the control plane. No I/O. */
package org.accrete.control;
