# Work on a node whose disk or mount hung had no time limit

Found by independent testing of 0.6.0, by a model.

**How it showed.** Jobs, loads, exports, `verify`, reports and repairs waited for good for a node that still answered heartbeats. An HTTP upload to such a node blocked its table.

**Cause.** Each call was left to bring its own time limit, and most brought none. Heartbeats said nothing of a disk unless it gave errors.

**The fix.** One rule, in `base/disk_call.h`. Calls to file systems are marked, and a thread that uses no disk looks at the marks once a second. Storage *hangs* while a call to it has made no progress for 20 s.
Heartbeats say so, and so do the answers to a client's probes. The probe of `DiskHealth` is such a call. It now also tries a write that changes nothing, so a frozen disk shows on an idle node.

| What hangs | Then |
|---|---|
| A node's own disk | The leader gives the node up as it does a silent one, which ends all calls to it. A leader steps down. The node is never called crashed. Its own uploads lose their pins, and `verify` warns of its copies |
| The input of a sort | Others sort those splits, and read that share of the old files |
| A listing | Another node lists shared files, and the first answer counts |
| An export's target | Others write its parts, and the first answer counts |

If no other node can do the work, the job names the node and fails at `--patience`.

**What keeps a slow disk from being taken for a hung one.** Time on a link, in a queue or in a pause of the process is in no mark. A sync of the node's own disk makes progress whenever its thread wakes.
Each hang that ends doubles the limit. If half of the nodes say that their disks hang, none is given up. Nor is one whose runs a job cannot replace, while that job gets on: a frozen disk still serves reads.

**Thought through, and not built.**

- A hang as a failed disk, whose files are withheld. A snapshot's freeze would make tables unreadable, and each file would have to be checked afterwards.
- Giving up a node for a hung mount. If the files' server is down, each node that is asked hangs in turn, and half of the cluster would be lost.
- One flag for all input. A listing that hung on a dead mount would bar its node from jobs on other folders.

**Failed attempts.** An export whose other nodes had all failed still waited for one that hung while it looked for the draft. It now ends with their error. And at first, two frozen partners made their ranges unreadable, which they had not been before. Readers are now sent to such nodes if no other has the range.

**Test.** The cases named `hung-*` and `*-hung-mount`, `hung-mounts-end-at-patience`, `*-in-mid-exchange`, `frozen-disks-cost-only-time`, and `disk_call_test.cpp`.

**Cost.** One thread, one `rmdir` a second, and two stores for each call to a file system; not timed. A disk that is frozen for over 20 s has its copies made elsewhere, as a paused node does. Heartbeats have a new field.

**Gaps.**

- A sort that hangs keeps its node's one turn and its memory. If every node's sort hangs on one mount, all jobs fail at their patience until it answers or the nodes restart.
- If a job's bound cannot pay to do without a hung node's runs, and they cannot be read, the job fails at `--patience`. A live node does not lift the bound.
- With short prefixes on three machines, a job waited a further 25 s for bytes in 4 of 8 runs, after its hung node had been given up. That is probably the longest gap between audits. Its patience starts anew when the node is given up.
- While half of the disks hang, reports and repairs that need them wait. If most keepers' do, the leader's next write ends its term, and reads wait too.
- A node's [log](log-on-hung-disk.md) and [cluster folder](hung-cluster-folder.md) have rules of their own.
- The trap of the fault harness polls inside its `fsync`, so it counts as a slow disk. The older rules in [hung-disks.md](../hung-disks.md) and [stalled-uploads.md](../stalled-uploads.md) deal with that, and stay.
