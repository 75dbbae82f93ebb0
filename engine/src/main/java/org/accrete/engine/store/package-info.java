/** Relations that are still growing: merging, pending facts, and their stamps. */
package org.accrete.engine.store;
