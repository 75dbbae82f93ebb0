# Gathering thin frames at relays

## The question for real machines

On 200 machines the flood of components sent 636,000 packets from each, which cost more processor time than its rules did. How many of them go if relays gather the flood's rows, as they do those of shortest paths?
What do credits and TCP's own acknowledgements add? A packet costs next to nothing on loopback, and on 64 machines the flood's frames are large enough to need no relay. So only about 200 machines can say.

A second question followed from the answer. A slow machine sent a fifth as many frames as the others, but received as many. Does the cluster gain if such a machine asks its peers for fewer packets?
