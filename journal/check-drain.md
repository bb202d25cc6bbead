# An independent check of scheduled leaves, drains and suspension

The check used real site processes on one host, each with a loopback address of its own, and only the `neap` command. Every program was `hashed_ring`, and its
output was compared with that of `neap run --local`. Each scenario ran once.

## What held

The first four scenarios have three always-on sites with no workers and `--memory 128M`, four desktops of one worker, and `max_progress_loss=15s`. There are 40 named
items, and three or four programs of 48 to 80 MiB, of which the servers can hold one or two. After the desktops had left, one server was killed and restarted, and then
all three at once. The desktops then returned.

| Scenario | Leaves | Suspended | Afterwards |
|---|---|---|---|
| Announced 25 s ahead | 0.2 s | 2 of 4, before the leaves | All resumed within 9 s of the return, with right outputs and exact task counts |
| Unannounced, 1 s apart | Within 2.6 s of the last signal | 2 of 4 | The same |
| Announced; verified by two runs | 0.4 s | 2 of 3 | The same, and all were verified |
| Announced; verified by active backups | 0.2 s | 2 of 3 | The same, and each still had one run |

No item was lost, the suspensions outlasted the loss of all servers, and `neap explain` gave the memory that was needed.

Six sites in three zones ran a program, and at first a durable one too. One zone was killed, returned, and was killed again while a site of each other zone was
evacuating. All items were readable within 3 s each time, and both programs ended in their first attempts with right outputs.

## Defects

1. **A site that restarts after its announced stop does no work.** It reads the old `--leave-time-file`, publishes a time in the past, and is evacuated again. With
   one desktop, a program had run no task after 30 s, and ended 2.4 s after `0` was written to the file. `kMaxLeaveDelay` ends this ten minutes after the announced time,
   which was not waited for. A reboot is the obvious use of that file. The site's log says nothing, and `neap status` shows it as leaving.
2. **Deleting the file does not withdraw the announcement.** The site was still idle 90 s later. Writing `0` does withdraw it, which the manual does not say.
3. **A time in milliseconds is ignored with no message,** since it does not fit into 32 bits.

## Not checked

- Real `--schedule` periods, slow links, distant offices and pools of over seven sites.
- The drain detector's own effect. The unannounced drain had four desktops, and it needs four leaves and a further desktop.
- The resumption after ten minutes without a task, and the cancellation of a suspended program.
- By the code, any loss of memory starts a suspension, not only a drain. So one crash in a pool that is already spilling would suspend its last programs.
