/** Offers new parts to their replicas, and answers other nodes' downloads. */
package org.accrete.storage.upload;
