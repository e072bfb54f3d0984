# A cluster that is restored onto smaller hosts passes their `--memory`

Found by a model that read the manual. **It is open.** Nothing is lost, and no answer is wrong.

**How it showed.** Nodes of 2 GiB with a takedown of 16 MB were moved to hosts with 64 MiB. The leader took 96 MiB, and `cluster status` warned.

**Cause.** The leader holds all takedowns in memory. An edit that lowers the memory is checked against them, but a new cluster's file has no catalogue to be checked against.

**Not tried.** To refuse to lead would keep the limit, but would also refuse the `takedown lift` or `rm` that mends it, and stop reads that now work. To read takedowns from the disk as needed would be a new design.

**Test.** The case `move-to-too-little-memory`, which is expected to fail.
