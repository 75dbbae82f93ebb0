/** What the coordinators say that a node should hold, and what it answers that it has. */
package org.accrete.storage.manifest;
