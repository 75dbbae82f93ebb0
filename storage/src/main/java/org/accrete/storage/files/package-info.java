/** The parts on this node's disk: writing, checking and deleting them, and running out of room. */
package org.accrete.storage.files;
