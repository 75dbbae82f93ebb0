/** The commands that start and stop nodes, and let people in. */
package org.accrete.cli.command.cluster;
