/**
 * Where each node's time goes. Every node counts all the time, in a {@link TimeMeter}, and keeps
 * the recent readings in a {@link TimeHistory}. Nothing is sent until somebody asks for a profile.
 * Each node then answers with a {@link NodeTime} for each {@link Phase}, and {@link TimeTable} adds
 * the answers up.
 *
 * <p>None of this knows of stages. To be profiled, a piece of work such as a load does two things.
 *
 * <ol>
 *   <li>Its leader remembers when each phase began, and gives that as {@link WorkPhases}. A phase
 *       can name what idle nodes wait for in it, such as copies.
 *   <li>Where a node knows better what it waits for, it says so with {@link TimeMeter#awaiting} or
 *       {@link TimeMeter#begin}.
 * </ol>
 *
 * <p>Processor time, frames and bytes are measured for the whole process, and need no call.
 */
package org.accrete.core.time;
