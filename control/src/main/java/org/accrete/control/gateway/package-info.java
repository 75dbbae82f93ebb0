/** Where clients' requests enter, on any node. */
package org.accrete.control.gateway;
