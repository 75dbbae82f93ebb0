# The main job on 200 machines, with less work for each row

## The question

Where does the main job's time go at full size, now that a row costs less, relays gather the flood, and coordinators hold no rows? Does a busy node also gain by resting its own links?
Stragglers, relays and a leader's load show only on about 200 machines.
