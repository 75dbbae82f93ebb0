/**
 * Relations that are still growing: merging, pending facts, and their stamps. Start at {@link
 * StoreState}.
 */
package org.accrete.runtime.state;
