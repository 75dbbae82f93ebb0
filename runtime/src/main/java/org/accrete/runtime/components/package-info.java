/**
 * Takes vertices from their cells to their components where they lie, by a graph of cells that
 * every node has. Start with {@link org.accrete.runtime.components.CellScan}.
 */
package org.accrete.runtime.components;
