/**
 * How a cluster gets its identity: an id, a secret and a certificate. Start with {@link
 * org.accrete.server.identity.ClusterCreation}.
 */
package org.accrete.server.identity;
