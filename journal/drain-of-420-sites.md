# The drain of 420 real sites

The full drain had never been run with gigabytes of state. [figures-before-0.8.0.md](figures-before-0.8.0.md#a-full-drain) has the method and the figures.
Checkpoint files limited the state to 2 GB: the runs took up to 12.7 GB of disk and 21 GB of memory in the daemons.

- The first run, with 1.8 GB, had only exit codes of 0, but [84 leavers had given up](bugs/leavers-give-up-on-overloaded-voters.md). The script now also checks the final view.
- Slow links stood in for 40 GB, and showed that [five servers are too few](bugs/drain-to-few-servers-is-late.md). That overstates the traffic of running programs, which was not scaled.
- On a host with a load of over 1,200, no leave completed, and all 200 leavers saved their replicas after their two minutes. Each voter had 2 to 10% of a core, and
  received up to 3,500 messages a second. Every waiting leaver probes all voters each second, through relays too, which probably keeps them overloaded. No fix was tried.
  `OverloadedVoters.ReleaseEachLeaverOfADrain` simulates it. The same seed passed with the desktops at a lower CPU priority, on a host that was less busy.
