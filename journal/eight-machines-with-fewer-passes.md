# Eight machines, with fewer passes

**The question.** Loads write fewer copies of each row, components have lost a stage, and checkpoints begin later. Do those gains hold at 150 million rows a machine, and what does a loss cost now?
Is the answer of components bound by the disks? Does lineage over 500 million rows a machine fit? One machine has neither the disk nor the costs of bytes and hops to say.
