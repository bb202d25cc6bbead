# The full night with two runs and with active backups

## The question

The full night last ran at 0.7.0. An eighth of it hides what only 420 sites show: the cuts of members that span a fifth of the pool, the coordinators' load, and the tail of the outputs.
How long does it take now, with two concurrent runs and with active backups, and where does the time go? The expected digests of a fresh seed, 71, are computed beforehand on five machines of the same kind, which
also time variants of the flood kernel on that processor.
