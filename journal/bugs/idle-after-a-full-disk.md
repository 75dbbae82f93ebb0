# A node whose disk had been full stayed idle for the rest of a query

**How it showed.** A disk that was full for three seconds cost the drill `DRAIN_UNDONE` up to 89 s, and would cost a longer query more. The simulator's checker
had been made to excuse a minute for it.

**Cause.** The node stayed out until the running queries had ended, in case they filled it again. That is needed only while its disk is smaller than the others.

**Fix.** After a minute it returns if its disk is no longer small. That drill now costs 20 to 43 s. A disk that another program fills every few minutes causes a recovery each time.

**Test.** The drill `RETURN_AFTER_A_FULL_DISK`.
