# Release 0.3 on 200 machines

## The questions

1. What does the main job take at full size, on a fresh seed, with a machine lost in each load and each query, and how much do three runs differ? The realistic graph has not run at this size since 0.2.0, and its components never have.
2. What does the leader's loss cost? How long do forty analysts wait for one galaxy beside a heavy query?
3. Do 1,000 nodes find the components and shortest paths of 2 billion power-law edges with a hub of 50 million?
4. What breaks first at four times the rows?

Stragglers, relays and a leader's load show only on about 200 machines.
