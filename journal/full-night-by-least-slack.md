# The full night in the order of least slack, and 1,000 sites

## The question

An eighth of the night has risen from 31 to 35% with longer tasks and a new order of members. The eighth has hidden losses before, such as the cost of repairs and the workers' excess. What does the full night reach now, and
what limits it? The night has never run on 1,000 one-core sites, and the storm, the drain and `hot-items` have not run there since 0.7.0. Those runs reuse a part of the same machines.
