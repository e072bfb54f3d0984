# Nodes of many cores, and what a job costs beside its passes

## The problem

Four nodes of eight cores were hardly quicker than sixteen of one. The suspect was the one thread that does all of a node's TLS and sockets.

The runs below had 3 nodes of 8 cores on the rig, at 10 Gbit/s, with one file of 1 GB of `urls` each. Other work kept the machine busy, and two runs of one program could differ by a quarter. So waits were found
by sampling thread switches with their stacks: `perf record -e context-switches --call-graph dwarf`.

## What was serial

| Cause | Change | Seconds to commit, in turns |
|---|---|---|
| A thread that had packed a bucket waited until all earlier ones were written. And all threads that deal lines waited while one cleared the next huge page | A finished bucket is left for the thread that has the turn. Each thread takes huge pages of its own. Not timed apart | 4.9, 3.8, 3.8 became 2.9, 2.9, 2.9 |
| One thread read each plain file. And every block took a lock twice, to borrow its workspace | Readers share a file in cuts of 4 MiB, in the file's order, so the disk still sees one reader. A thread takes its last workspace by one atomic exchange. Not timed apart | 6.4, 6.3, 6.4 became 5.8, 3.6, 3.4, under more load |

**The guess about the network's thread was wrong, for now.** It has 6% of a node's CPU, or 0.6 s for each GB that the node sorts. So it fills its core at about 1.6 GB/s, or 16 cores. A second one would
have to share the byte counters, the send window and the relays' state, and was not built. Input in zstd still has one reader a node, as there is memory for one window.

## The rest of a job's CPU

Shares of 4 one-core nodes at 1 Gbit/s, with 500 MB of `urls` each, until mirrored. The kernel had 23% in all, and `memmove` 4%.

| Where | Percent |
|---|---|
| The network's thread: TCP 4, AES 1.3, and the rest in calls and copies | 8.6 |
| Fresh pages for the sort, and giving them back | 3.9, and 7.3 in another run |
| Writing runs, segments and copies | 2.9 |
| Reading the input | 2.6 |
| Reading those files, to serve and to check them | 2.4 |
| Syncs and opening files | 1.5 |

So about 30% is not sorting or packing, and no part of that is large.

| Try | Result |
|---|---|
| Huge pages at any price | Page faults fell from 536,000 to 66,000, but clearing pages rose from 3 to 12% of the CPU. The host takes free huge pages away. Not kept |
| Reading spilled lines with `O_DIRECT`, where they were written so | Timed alone, in scattered pieces of 2 MiB: 0.08 s of CPU a GB against 0.43, and 0.8 s of waiting against 1.3. Kept |
| Fewer copies and system calls for each message | Not built. By the profile they are under 2% together. The price of a call is in waking three threads |

**The rig overstates the CPU on thin links.** At 100 Mbit/s the timers of its token buckets had 14% of the nodes' samples, against 3% at 1 Gbit/s. The kernel charges them to whichever process they interrupt.

## A second look

Three nodes of eight cores again, on a busy machine, with all files on tmpfs. These are single runs.

**A file on tmpfs was read twice, by one thread.** A write through a mapping sets no time there, so only a second read could show one. Now a lease proves that the file has no writer at the start and at the end,
and inotify that none came between. Reading took 0.7 s for 1.3, and the job 3.1 s for 3.9, with 33 s of CPU for 36. The two builds differ in other ways too.
A file that is opened for writing meanwhile is now refused even if nothing was written. One under 16 MiB, or that cannot be leased or watched, is still read twice.

The threads' sleep was then summed by its stack, for one node in a job of 4 s:

| Thread-seconds | Where | Now |
|---|---|---|
| 5.2 | All threads of the sort paused for a single merge | They pause only for as many merges as there are cores. The gain was not timed |
| 1.6 | `malloc` grows a heap while another thread populates huge pages, and both need the address space's lock | Open. A larger `M_TOP_PAD` may do |
| 1.4 | A lock in the readers' path, probably the sampler's | Open |
