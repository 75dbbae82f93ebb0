/** The interactive shell. Start at {@link ShellSession}; the rest is line editing. */
package org.accrete.cli.command.shell;
