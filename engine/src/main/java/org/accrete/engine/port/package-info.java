/** What the engine is told, what it concludes, and what it needs from storage. */
package org.accrete.engine.port;
