/** The JSON shapes of the HTTP API, shared by the server and its Java clients. */
package org.accrete.client.api;
