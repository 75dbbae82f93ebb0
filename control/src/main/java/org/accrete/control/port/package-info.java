/** The seam to the consensus library. */
package org.accrete.control.port;
