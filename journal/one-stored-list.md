# A job's input is one stored list

## The problem

Up to 0.7.0 no file name crossed the network, because a million names do not fit a node's 256 KiB of sorting bytes ([input.md](input.md)). The catalogue held a fingerprint,
and each reader walked the folders again to find the files that had it. Every question that a list answers at a glance then needed a mechanism of its own:

| Question | 0.7.0 | Where it broke |
|---|---|---|
| Which files came later? | Cut-off times, then 2,048 linear equations over hashes | Over 1,200 busy folders, or marked folders five times a second |
| Which file is missing? | A sketch of names | Over three files |
| Whose view is right? | Two votes, then the fullest view, then a count of sorts | `stale-majority-commits-short`; in `one-stale-wins-second-vote` one stale machine of three cost 1,000 keys |
| Do two nodes share a file? | 256 samples, 128 links, 64 folders, 32 looks | `containers-double-one-of-many-links` |
| What if a node is down? | Fix the others' lists first, and renew their samples | A file that moved to or from it was doubled or lost |

## The rule

Names decide no order, so the list counts as `load`, like an upload. It is proved once and stored on nodes, and readers open only what is in it. [The manual](../docs/input.md#which-files-a-job-reads) has the rule.

The leader never holds a list, only its fingerprint and up to four holders. A list is a file of records in order of path, so every comparison is a merge or an external sort in a few megabytes.
A machine whose own walk has the fingerprint has the list already, so a still folder costs no `load` bytes. It walks once, where 0.7.0 walked two to seven times.

## Options

These were weighed on paper against the cases, and not built.

- **The list in the catalogue.** A million records are about 130 MB, through etcd and a leader that may have 64 MiB.
- **The union of all views.** It loses nothing, but it commits the leftovers under a bare mount point, and one stale cache fails every job with a deleted file.
- **The newest folder wins.** A bare mount point is often newer than the folder that belongs there, so two unmounted machines would prove that all its files were deleted.
- **The same, if the inode is equal.** Machines from one image have equal inodes for their own folders, and FUSE may make them up. A file that both sides see in that folder, on its device, is better evidence, and was chosen.
- **Wait until all walks are equal.** They never are while files arrive every 2 ms. So the list is made after the views, and each difference is looked up by name.
- **Sort the `--local` files of the nodes that are up, and check when the last returns.** That saves one sort's time after an outage, though the late node's sort takes as long. But a file that came from the
  down node looks just like one that arrived later. Nothing is now sorted until all have listed.
- **Sync the lists.** That adds a flush to every small job. A list is on two nodes or more and is checked against the fingerprint. If all copies are gone, one walk that finds just the same files will do, which also
  lets a job of 0.7.0 finish.

## What it costs

- One machine with leftovers under its mount point now fails a job at `--patience`, where a majority used to overrule it. Nothing tells it from the one sound machine among stale ones.
- A file that is still being written when the last node returns is part of a `--local` job, and fails it.
- If any `--local` file is on FUSE, all nodes read 8 KiB of each of their files.
- While files arrive, every machine fetches the list from the one that made it. That was not measured on a large cluster.

## Clocks

A rewrite within a file system's tick leaves the times as they were, so a reader waits for the tick to end. 0.7.0 judged that by its own clock, and `server-clock-behind` committed a blend.
A tick that had begun when a state was seen has ended one tick later on any clock, so readers now wait for that: 10 ms after the listing, or up to 2 s where times have whole seconds.

## Measured

Four nodes of 64 MiB and one thread, on a machine whose 32 cores had a load of over 60, so times are rough.

| Job | Result |
|---|---|
| A million one-byte `--local` files | 26 s, 4.9 MB of `load`, 26 KB of `sort`, at most 22 MiB a node |
| The same with `--shared`, on tmpfs, where every node also reads every file | 103 s, no `load`, 22 KB of `sort`, at most 22 MiB a node |
| Four small files, `--shared`, median of 61 | 149 ms; 0.7.0 took 146 |
| The same, `--local` | 185 ms; 0.7.0 took 181 |

The first version took 173 ms to 0.7.0's 155 on the last job. Two changes closed that gap, and were only measured together: of two equal walks the first is kept, so its tick has passed sooner,
and an old list is deleted before the new one gets its name, since ext4 flushes a file that is renamed over another.

## A tester's try

A model that did not write the rule found four wrong commits on five machines. Release 0.7.0 got all four right.

| Case | Cause | Now |
|---|---|---|
| `unfinished-copies-commit-short` | The times of two copies of a folder passed for proof, but the unfinished copy is the newer | A file is left out only on the times of one folder: the same inode, and a file in it with the same inode and time of change |
| `one-stale-path-list-adds-file`, `one-mount-doubles-linked-file` | A machine agreed to any listed file that exists, so the one with the longest list won | A second walk must give the file. Demanding that of objects too failed `stale-s3-minority-commits-short`, so they need it only under a list of paths |
| `two-old-copies-commit-emptied-folder` | Two that agreed stood against any number that lacked a file | Those count as passed over |

`fuller-stale-view-fails-busy-job` and `expiring-view-of-rolling-input-fails-job` made their stale views with `cp -a`, which looks like the one finished copy. They now use a snapshot of the disk, and still demand a commit.

These held, before those fixes:

- 55 `--local` and 39 `--shared` jobs on 15,000 files, while up to 100 more arrived a second. In most, the leader, any one node or all five were killed within 0.8 s. Each committed every earlier key once.
- A million files on four nodes of 64 MiB, on a busy machine. `--shared` took 51 s (0.7.0: 48) and no `load` bytes; `--local` took 34 s (39) and 6.3 MB. No node passed 31 MiB.
  With `--local` where each node sees all million, the run was stopped at 120 s (0.7.0 took 114).

The cases that now accept a clear failure have views that nothing settles, or, in `new-file-fails-waiting-local-job`, a file that grows before the input is fixed. `two-stale-machines-confirm-each-other` no longer
waits for the failure, but `two-stale-witnesses-fail-shared-job` does. The other changed tests move a trigger to where the input is now fixed, or follow the new counter or message.
At its old count of walks, the trigger of `file-moved-in-second-look-is-lost` no longer fires.

## A second try

Another model found two more wrong commits, each with two stale machines of three.

| Case | Cause | Now |
|---|---|---|
| `stale-majority-commits-deleted-folder` doubled a key | A deletion counted only in a folder that still had a common file | An emptied folder counts unless it is a mount point, and a deleted one is judged by the folder around it |
| `objection-ends-with-its-machine` lost one | Each round forgot the objections, so a machine that then failed was passed over | An objection stands until that machine's next check. |
| `new-leader-forgets-objection` lost one | Found by reading: only the leader's memory had the objections | The job's record has the objectors, written when a round ends with another set of them. A still folder writes nothing |

Two gaps stay as limits. A file that no walk shows looks like an arrival. A fresh machine that never answers looks like a stale one, and waiting for it would let one broken mount stop all jobs.

With `--local` and 100,000 files that all four nodes see, a job took 8.0 and 8.2 s (0.7.0: 7.0 and 7.3). The one node that reads used 8 s of CPU, and those that only list about 1 s each.
The kernel had 77% of the samples, and no function of ours had 1%, so nothing was changed.

## The rules in short

With `--shared`, every machine lists the files, and again if some arrive meanwhile, because any mount or cache may be stale. No majority decides. One machine makes the list, and the others check it:

| A machine that | Then |
|---|---|
| Lists all those files too, and has seen no other | Agrees |
| Lacks a listed file | Leaves its share to the rest |
| Has a file that the list lacks, but sees an older state of that folder | Leaves its share to the rest |
| Has such a file otherwise, or shows that a listed one was deleted | Objects, and makes the next list |
| Fails, hangs, or takes 20 s more than eight times as long as most | Is passed over, unless it has objected |

An older state counts only if both machines see that same folder and one same file in it, so a copy or a bare mount point proves nothing. In S3, machines ask for the object itself.

The list stands once no machine objects, at least two agree, and those are most of the running machines. If that has not happened after `--patience`, the job fails:

    n0 and n2 differ on /data/cdx/old.gz, and nothing proves which is right; check their mounts and caches, ...

With `--local`, nothing is sorted until every node has listed its files. They then list again, until no file has left any node, so a file that is moved between nodes is read once.

One node compares the identities of all files. A node whose files are all read by earlier nodes reads none, as when all see one folder. If it shares only some, the job fails.
So it does if a file on FUSE has the path, size, times and first and last 4 KiB of another node's, and yet may be a copy.
