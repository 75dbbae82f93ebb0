/** What the leader and its clients both say of a query. */
package org.accrete.core.query;
