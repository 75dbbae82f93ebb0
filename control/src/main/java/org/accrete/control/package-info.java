/** One node, put together from the engine, the part store and the control plane. No I/O. */
package org.accrete.control;
