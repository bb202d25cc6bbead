# The fault simulation made an audit blame a healthy site

**Found by** fault seed 779, in which a late verdict refused a right output.

**Cause.** The test's history recorder adds a run number to the outputs of the programs that it watches, and so declares them not
auditable. It stopped doing so at a program's end. A shard behind a partition then committed a numbered run, and had it audited.

**Fix.** Such a program stays not auditable. The product is unchanged.

**Test.** Seed 779.
