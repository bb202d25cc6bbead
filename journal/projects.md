# Equal shares for projects, and superseded forecasts

## Problem

A site shared its workers by program. So one team's forecast of 3 s took 70 s beside another team's 80 forecasts, and a forecast that a newer one had replaced kept its cores.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where does a program's project come from? | Its name, up to the last slash. `neap-flood` already names programs so, and no stored record changes | A field of `ProgramSpec`, which is nested in records of every disk format |
| How does a site learn it? | The catalog shard answers a shard's first report, and only for a program that has a project | `AttemptInfo` is stored in durable shards. Bits of the program's id need no message, but cannot change when a program is superseded |
| How do sites share? | Two levels of run time in the `Dispatcher`. Thieves name their groups, and plans count another group as fewer cores | Multiplying a program's core share by its project's programs. No catalog shard knows that number, and stencils do not use the share |
| Who finds the superseded programs? | The new program tells all 32 catalog shards, if it was submitted with `supersedes_earlier` | Comparing names on each site, where two small forecasts rarely meet. Superseding by equal names alone would take the deadlines of any batch that reuses a name |
| How far does one yield? | To a sixteenth of a share | To nothing. If forecasts take longer than their cycle, none would ever end |

An older forecast is still cancelled only by `collect`, once the newer one is written. Only `collect` knows that both have the same terrain.

## Measured

**Simulated** only, by `tests/simulation/scale/project_test.cpp` on eight one-worker sites, for trees and for stencils. One program beside 20 of another project has between 35 and 65% of the
pool, where equal shares of programs would give it 5%. A superseded program beside two others has under 15%, and over 30% again once its successor is cancelled.

On **one host** with three real one-worker sites, one run each, a tree of tasks took 2.2 s alone. Beside 20 endless programs it took 4.8 s in a project of its own, and 77 s in theirs. Superseding has not run on real sites.
