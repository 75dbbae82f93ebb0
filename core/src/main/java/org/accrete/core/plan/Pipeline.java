package org.accrete.core.plan;

import java.util.List;
import org.accrete.core.columns.Type;

/**
 * One way to evaluate one rule: rows from a source, taken through steps in order.
 *
 * @param rule names the rule in errors and counts
 * @param registers the type of each register; each is set once
 */
public record Pipeline(int rule, List<Type> registers, Source source, List<Step> steps) {}
