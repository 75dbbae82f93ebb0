/** What the operating system gives a node: threads, time, a folder and a log. */
package org.accrete.cluster.process;
