/**
 * The record of a fault run: what it holds, and how it is written and read. Start at {@link Event}.
 */
package org.accrete.verification.faults.history;
