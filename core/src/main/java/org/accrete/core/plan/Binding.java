package org.accrete.core.plan;

/** Copies a column of a row that was found into a register. */
public record Binding(int column, int register) {}
