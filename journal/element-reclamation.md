# Reclaiming absent elements

A freed collection element kept an entry at its last owner and at its directory, and an anchor kept its fired keys. A
pipeline of 300,000 elements peaked at 149, 40 and 302 MiB on three daemons.

## Options

Only the last was built.

- Forget the element. A read that overtakes the free and one that follows it would both succeed, with different output.
- Keep the largest depth of a range. A race-free reuse of a shallower element would fail.
- Make any access after a free an error. That breaks programs that reuse elements.
- Keep exact depths, as arithmetic progressions over index ranges. Irregular depths do not compress.

The move count stays in the range: a former owner's registration can arrive after the entry is restored, and would win
against a count of 0. Candidates wait for two generations of 1,024, so that a buffer that is freed and rewritten in each
step does not travel to the directory each time.

## Results

Peak resident MiB of three daemons, one run each. The cost in speed has not been measured.

| Load | Peaks |
|---|---|
| Pipeline of 300,000 elements in 64 lanes | 37, 20, 47 |
| The same with 3 million, stopped after 40 s | 131, 198, 19 |
| Chain that frees 1 million elements | 20, 21, 15 |
| Wavefront on 1,000 x 1,000 anchors | 33, 24, 34 |

The pipeline is not bounded. The probable cause is that a site runs one lane to its end before the next, so it frees
every 64th index, and each is a range of its own until the neighbouring lanes have run.
