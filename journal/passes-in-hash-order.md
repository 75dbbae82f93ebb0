# What a deep recursion spends on eight machines

**The question.** A node spent 66 processor seconds on shortest paths over its 150 million edges. One local node with as many takes 18. Which of several ways to send fewer packets
and touch fewer pages closes that gap? One machine cannot say: its packets cost a tenth as much, and it has no way to limit one process's page cache.
