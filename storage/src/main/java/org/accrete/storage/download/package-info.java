/**
 * Pulls parts from other nodes: onto the disk for keeping or repair, or into memory for a reader.
 */
package org.accrete.storage.download;
