/**
 * Keeps every part of every live table on two hosts, and checkpoints on one. {@link
 * org.accrete.storage.Storage} is the way in: it is told the {@link
 * org.accrete.storage.manifest.Manifest} and answers with its {@link
 * org.accrete.storage.manifest.ReplicaReport}.
 */
package org.accrete.storage;
