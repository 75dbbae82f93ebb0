/** Where clients' requests enter, on any node. Start at {@link Gateway}. */
package org.accrete.control.gateway;
