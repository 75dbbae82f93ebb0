/** The rule library, as the command line and the API offer it. */
package org.accrete.server.library;
