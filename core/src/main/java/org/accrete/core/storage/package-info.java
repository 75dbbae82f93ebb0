/** What the runtime asks of storage: durable table parts, and checkpoints. */
package org.accrete.core.storage;
