# `bin/fault-run` could kill a process that was not a node

**How it showed.** A run ended by SIGKILL 1.4 seconds after it had killed a node, on a machine so busy that process ids were
reused every minute. That it killed itself is inferred from the times and the ids.

**Cause.** A kill during a recovery killed one node, waited, and then killed both victims. The first one's id could belong to any
process or thread by then.

**Fix.** The second kill is of the second victim alone. The faults, their timing and the seeds are unchanged.

**Test.** None: a test cannot make the system reuse an id.
