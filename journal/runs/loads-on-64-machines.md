# Loads on 64 machines

## The question
On one machine, [loads as tasks](../decisions/loads-as-tasks.md) pass the drills. Four nodes on shared cores cannot say what happens when 64 makers pull from 64 sources
over links that cost 9 ns a byte, with a few slow machines among them. Does a load come within twice the limit, what does it wait for, and what does a lost machine cost?
64 machines of 2 cores are the fewest that have slow machines, and as many rows on each as the full size.
