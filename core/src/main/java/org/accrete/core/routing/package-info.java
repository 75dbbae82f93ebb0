/**
 * How facts cross a cluster too large for every node to have a link to every other. Start at {@link
 * Router}.
 */
package org.accrete.core.routing;
