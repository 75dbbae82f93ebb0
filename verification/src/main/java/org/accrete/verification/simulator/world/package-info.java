/**
 * Stand-ins for everything that a node does not control: time, threads, sockets, disks, memory and
 * the consensus library. Each behaves as badly as its seam's contract allows, and all of them run
 * on one {@link org.accrete.verification.simulator.world.Timeline}.
 */
package org.accrete.verification.simulator.world;
