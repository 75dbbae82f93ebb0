/**
 * How a cluster gets its identity: an id, a secret and a certificate. Start with {@link
 * org.accrete.server.identity.ClusterCreation}. For how it keeps that identity at new addresses,
 * start with {@link org.accrete.server.identity.AddressBook}.
 */
package org.accrete.server.identity;
