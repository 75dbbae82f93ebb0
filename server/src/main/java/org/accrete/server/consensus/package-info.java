/**
 * The coordinators' replicated log: Apache Ratis, carried over the node's own links, with rules
 * added for disks that come back empty, old or damaged. Start at {@link RaftConsensus}.
 */
package org.accrete.server.consensus;
