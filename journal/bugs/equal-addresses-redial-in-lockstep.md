# Two sites with one advertised address are not refused

**Found by** a fault seed of the range for active backups, in a development build. A newcomer took the advertised address of a site that was cut off.

**Symptom.** After the partition, both sites redialled in lockstep. No message of one of them arrived, so neither was refused.

**Status.** Open, with no test. The cause was read from the log only, and it is not known whether 0.7.0 has it.
