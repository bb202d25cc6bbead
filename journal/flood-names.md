# A name of a detached forecast belongs to one catchment

**Problem.** In a user trial, two teams each ran `neap-flood run gully.toml --detach` on different terrain. The first then collected the
second's catchment with exit code 0. A name was the file's stem, and was global.

**Decision.** `--project` is a namespace, and within it the item `flood/terrain/<name>` holds the hash of the terrain that owns the name.

| Question | Options | Choice and reason |
|---|---|---|
| What is a catchment? | The grid alone; the grid and the elevations; all inputs | Grid, position and elevations. Rain changes each night, and two generated or clipped terrains often share a grid. A new survey costs one `--replace`. |
| How do racing submitters exclude each other? Items have no conditional write. | Write and read back; Lamport's splitter on two items; a durable program; claims and a list | Claims and a list. Reading back lets both win. In the splitter both can lose, and a paused loser overwrites the winner unless it has further rounds. A program needs workers, which a pool lacks by day. A list needs every shard, so it is used only while a name has no owner. |
| The attempt is recorded before the scenario is read. How does a refusal leave the owner's attempt alone? | Restore the previous record; record the attempt only after loading; a provisional item | A provisional item for submitters other than the owner's last file. Restoring loses the winner's outcome in a race. Recording later would let a killed submitter go unnoticed. |
| What does the loser collect? | The owner's forecast; a refusal | A refusal, from the user's own record of the terrain that they submitted. It also protects a user whose name was taken with `--replace`. It expires with `--max-age-hours`, so that a colleague's new survey does not block them for good. |
| What is hashed for the results? | The files; the decoded values | The decoded values. A file's hash misses the tiles of a mosaic and a `.prj` file, and would make the summary depend on `tile_size` and on line endings. The cost is that `sha256sum` cannot reproduce it. |

**Limits.** Two teams with one user account and no projects: the refused one can still collect the other's forecast, after its own `run`
has failed. Two teams with the same terrain and no projects still share the name. An invalid scenario has no known terrain, so it counts as a
failed attempt of the name, whoever owns it; `collect` then refuses.

**Tests.** tests/cluster/test_flood_names.py.
