/** What the control plane is given by the process around it. */
package org.accrete.control.port;
