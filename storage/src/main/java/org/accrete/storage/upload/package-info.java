/** Offers new parts to their keepers, and answers other nodes' downloads. */
package org.accrete.storage.upload;
