/** The commands that make, list and drop data sets. */
package org.accrete.cli.command.data;
