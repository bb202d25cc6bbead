# Outdated hints hid the last frames of an urgent program

`Sharing.ADeadlineTakesOverAFullPool` began to fail after changes that did not concern it: 8.2 and then 9.2 s, against a limit of 8 s. Over 40 seeds it failed in four. The number of sites that ran the urgent
program showed the cause. It filled the pool within a second, but at its end one to three sites kept the last subtrees for up to 2 s, while all others had returned to the program with no deadline.

A message forwards four hints, the most urgent first. The hints of about 60 sites that had just run out stayed valid for up to 2 s, and the newer hints that correct them have no deadline and so are not forwarded.
A hint of an urgent backlog now lasts at most 300 ms. Hints with no deadline, and those of sites whose anchors have further rounds, are unchanged.

| **Simulated** makespan, s | 2 s | 600 ms | **300 ms** |
|---|---|---|---|
| 64 sites, the ten seeds that chose the value: median; largest | 6.8; 9.2 | 6.5; 8.1 | 6.7; 7.2 |
| 64 sites, 30 further seeds | 7.1; 9.2 | | **6.6; 7.1** |
| 256 sites with four times the work, five seeds | 8.7; 9.3 | | **7.4; 7.5** |
