/**
 * One node's engine. It has no sockets, files, clocks or threads of its own. Start at {@link
 * Engine}.
 */
package org.accrete.runtime;
