# A file that is moved during a node's second look is lost

Found by a tester, a model, in [the second look](file-moved-between-nodes-is-lost.md). It was never released.

**How it showed.** A file arrived on a node as a `--local` job began. While that node listed again, an old file was moved from its folder to another node's. The job committed without it.

**Cause.** The node checked that its first listing's files were there, and then made a new listing, which nothing checked.

**Fix.** It lists first and checks afterwards. A file that has left by then fails the job by name.

**Test.** The case `file-moved-in-second-look-is-lost`, also with the variant `load`.

**Cost.** None.
