/**
 * What commands have in common. Each is a class in a package below, listed in {@link
 * org.accrete.cli.Commands}.
 */
package org.accrete.cli.command;
