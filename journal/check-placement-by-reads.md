# An independent check of placement by reads

It covers `ReadRouter` and the loans of read copies ([design](shared-reads.md)), at 655a9104. It took ten minutes, and found no broken promise.

## By reading

- `ReadRouter` only chooses where a ready frame goes, through the path that steals use.
- A requested offer outlives its batch, unlike others. It is reported at the lender's next query, and dropped at the second, or in the step that retires its lender. One that a query has overtaken is refused.
- A loan is matched by version, which assumes no more than the cache of read copies does.
- **Fixed:** the log's input budget subtracted borrowed bytes and a stencil's inputs separately. A body that was both could have wrapped the count. No test reached that.

## On real processes

One host, six one-worker sites on three loaded cores. Every answer was right.

| Workload | Faults | Borrowed | Rollbacks |
|---|---|---|---|
| Cholesky | 3 kills and 2 freezes | 1.3 GB | 0 |
| Cholesky | 2 kills and 2 freezes | 1.0 GB | 0 |
| Cholesky | 3 leaves, 2 s apart | 1.2 GB | 0 |
| Cholesky | 3 kills for good, 3 s apart | 0.8 GB | 0 |
| Cholesky on links of 400 Mbit/s | 3 kills and 2 freezes | | **1** |
| `shared-mesh`, three variants | A kill and a freeze; 3 leaves; 3 kills for good | 0 | 0 |
| `items` | 2 kills and a freeze | 37 MB | 0 |

The rollback followed a kill 2 s after a freeze had ended. The killed site was sending catch-up bytes until its death, so a shard was evidently under-replicated, which P1 excludes. The count itself was not recorded.
In that run one site committed nothing for 17 s, and in the first for 16 s after a freeze. Neither gap was traced.

**Not checked:** kills were not aimed at a lender or a borrower, although every site of a Cholesky run is likely to be both. Only the run of `items` has clients that read, so P2 is the least tested.
