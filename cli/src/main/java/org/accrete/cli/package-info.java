/**
 * The {@code accrete} command: its entry point and its list of commands. Start at {@link Accrete}.
 */
package org.accrete.cli;
