# When rows leave a node

## The question for real machines

On 200 machines, shortest paths sent 820,000 packets from each, where one on each link for each layer would be 25,000. A packet costs 0.2 ms there, and next to nothing on loopback.
So only machines can say how long rows should be held, and what each change gains. 64 machines are the fewest that have relays and some slow machines.
