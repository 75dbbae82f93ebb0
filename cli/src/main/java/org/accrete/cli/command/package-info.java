/** One class for each command, listed in {@link org.accrete.cli.command.Commands}. */
package org.accrete.cli.command;
