/** What a worker fires next, and how it shares its time between stages. */
package org.accrete.runtime.schedule;
