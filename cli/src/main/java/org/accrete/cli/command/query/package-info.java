/** The commands that check and run programs, and fetch their answers. */
package org.accrete.cli.command.query;
