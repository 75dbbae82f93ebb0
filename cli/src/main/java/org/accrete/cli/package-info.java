/**
 * The {@code accrete} command: its entry point, and how failures become exit codes. Start at {@link
 * Accrete}.
 */
package org.accrete.cli;
