/**
 * What clients ask of a cluster and get back, whatever carries it. Start at {@link ClusterService}.
 */
package org.accrete.control.api;
