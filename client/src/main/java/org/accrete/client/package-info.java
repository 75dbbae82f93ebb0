/**
 * A Java client of the HTTP API that rides out dead, silent and cut-off nodes. Start at {@link
 * org.accrete.client.Client}.
 */
package org.accrete.client;
