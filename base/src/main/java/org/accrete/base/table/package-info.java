/** The one file format for rows at rest: loaded input, indexes and results. */
package org.accrete.base.table;
