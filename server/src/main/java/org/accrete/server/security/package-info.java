/**
 * Who may talk to a node, and which of its files a request may touch. Start at {@link Credentials}.
 */
package org.accrete.server.security;
