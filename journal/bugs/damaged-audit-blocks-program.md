# A required audit with damaged inputs blocks its program

**Found by** seed 500418 of the fault simulation.

**Symptom.** A program never ends, and `neap explain` says that another site has yet to audit a result.

**Cause.** A bit flipped in the audit's inputs in memory. Every auditor dropped the request for its checksum, and it was repeated for ever.

**Fix.** Before it repeats an urgent request, the shard checks the inputs. Damaged ones are repaired like any other value.
A first fix dropped the audit instead, which could leave a result unaudited.

**Test.** `RequiredAudit.EndsIfItsInputsAreDamagedInMemory`.
