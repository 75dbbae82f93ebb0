/**
 * What the operating system gives a node: threads, time, a folder and a log. Start at {@link
 * ThreadScheduler}.
 */
package org.accrete.server.process;
