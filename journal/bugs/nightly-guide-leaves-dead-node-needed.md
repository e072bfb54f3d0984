# The nightly guide left a dead node needed

Found by a tester, a model.

**How it showed.** After the guide's steps for a machine that is gone for good, every `--local` night failed at `--patience`.

**Cause.** A drain no longer retires a dead node unless `--retire` asks for that, and the guide was not changed with it.

**Fix.** The guide has the option, and says to restore the node's files before the next night.

**Test.** `jobs/nightly_guide_leaves_dead_node_needed`, which runs the guide's command.

**Cost.** None.
