/** What nodes say to each other about parts, and how the storage agent reaches them. */
package org.accrete.storage.message;
