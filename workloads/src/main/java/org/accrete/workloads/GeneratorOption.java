package org.accrete.workloads;

/** A setting of a generator, with the value that it has unless a spec gives another. */
public record GeneratorOption(String name, String fallback, String description) {}
