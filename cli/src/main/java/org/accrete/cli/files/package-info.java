/** The user's own files: programs, input and results. */
package org.accrete.cli.files;
