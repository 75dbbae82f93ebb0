# The main job on 200 machines, with passes as tasks

## The question

Loads, counts and regroupings now run as tasks, rows leave a node together, and slow nodes give up partitions. How long does the main job take at full size, with a machine lost, and where does the time go now?
Smaller clusters cannot say: the plan of components, the number of links and the number of slow machines all change with the size.
