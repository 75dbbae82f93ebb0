# Python gave up on a task that took over a minute

**How it showed.** Found by reading. Loading one large gzipped file on the nodes ended with "the cluster does not answer".

**Cause.** The client took a silent connection for a silent node, started the task again elsewhere, and counted all that time
against its patience.

**Fix.** While costly work is silent, the client asks the same node a cheap question, as the command does. For as long as that is
answered it goes on waiting, and its patience starts afresh.

**Test.** `test_a_task_may_take_longer_than_the_patience` in `test_connection.py`.
