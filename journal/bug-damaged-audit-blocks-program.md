# A required audit with damaged inputs blocks its program

**Found by** seed 500418 of the fault simulation.

**Symptom.** A program never ends, and `neap explain` says that another site has yet to audit a result.

**Cause.** A bit flipped in the audit's inputs in memory. Every auditor dropped the request for its checksum, and it was repeated for ever.

**Fix.** Before it repeats an urgent request, the shard checks the inputs. It ends a damaged audit with a warning, and audits the next task of that kind.
If there is none, that result stays unaudited.

**Test.** `RequiredAudit.EndsIfItsInputsAreDamagedInMemory`.
