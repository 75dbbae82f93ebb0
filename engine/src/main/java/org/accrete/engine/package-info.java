/** One node's engine. It has no sockets, files, clocks or threads of its own. */
package org.accrete.engine;
