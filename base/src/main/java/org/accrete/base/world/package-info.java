/** The seams to threads, time, sockets and disks, which a simulator can replace. */
package org.accrete.base.world;
