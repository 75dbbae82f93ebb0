/** Who may talk to a node, and which of its files a request may touch. */
package org.accrete.cluster.security;
