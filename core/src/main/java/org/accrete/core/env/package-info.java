/**
 * The seams to threads, time, sockets and disks, which a simulator can replace. Start at {@link
 * Agent}.
 */
package org.accrete.core.env;
