# An eighth of the night after concurrent verification

## The question

One host hides the cost of bytes and most waiting, and the simulator was fitted to 0.7.0. What do concurrent verification runs, fewer audits and rarer
flushes gain on separate machines, and where does the time go now? The smallest pool that answers it is an eighth of the night: 52 sites on 26 machines.
