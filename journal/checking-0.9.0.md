# The last check of 0.9.0

A recorder and checker, run by a model that wrote none of the code, noted what clients sent and got back on real clusters of 3 to 12 nodes, on one heavily loaded machine. For each group of tables it looks for one order of all requests that respects real time and explains every answer's length and checksums.

**What was run.** 30 runs of 110 to 150 s with new seeds, 27 of them at the default `--memory`: 15 on the candidate (f3b6a50f), and 15 on the final program. Each half had all eight mixes of writers and every kind of fault: kills, restarts, pauses, blackouts, cut, reset, one-way and slow links, empty and old disks, damaged and lost files, power cuts, full and hung disks, drains, replacements, recoveries and rotations.
In all, 581 faults and 564,000 answered requests: 397,000 reads, 9,200 appends and posts, 5,100 committed jobs, 1,300 takedowns and 1,600 backups. The checker caught 30 of 30 planted errors, both before and after its model was changed.

**Results.** 26 runs held as first judged, and four did not. None showed a confirmed write lost, or a stale read.
- Two (seed 806 on the candidate, 826 on the final program) showed a new bug, **not fixed in the program checked**: an `/outback` post that is refused with 409 for repeated lines, after its leader was cut off, can still be committed by that leader, though the error does not say so. The case `refused-post-commits-later` showed it 4 times of 4. With that one post counted as of unknown outcome, both records hold.
- One (827, final program) is **unsettled**. A post whose node was killed under it was committed 21 s later, after a later confirmed post, most likely by a deposed leader. The model forbids that, but the manual speaks only of clients that hang up. With that one post allowed to be late, the record holds. The model was left strict, and there is no case.
- One (803) was a mistake of the model, and holds since the only change to it: a takedown of the URL pattern `HOST/PATH*` is the same as one of that prefix, so a restore does not add it beside that.
- The recorder also now approves created tokens before a rotation, as the manual asks.

**Checked.** Tables are exactly their input, in order, whether submitted, merged or appended to. Commits, rollbacks and removals are atomic and ordered, and no read is partial, uncommitted or stale. Which versions are kept; takedowns and lifts; views; diffs; one verdict for a job; repeated requests act once; the counts of keys and D in reports; `/outback` posts and deletes; a table's backups and restores; revoked tokens; rolling restarts. Confirmed data survives power cuts and any one machine's loss or return with an old disk.

**Partly checked.** The byte bound (reported bytes only, not the wire) and `--memory` (peak resident size, on small tables). Guards on jobs, cancelling, repair, `verify`, drains, replacements and recovery (nothing is lost or stale). Simple CDX queries, pages and ETags; the contents of exports to folders; tokens' rights and rotation over HTTP. That reads and jobs go on with one machine at fault: failures and long waits are listed but not judged, and those that were looked into, such as jobs on `--local` input of a node that was full or down, were as documented.

**Not checked.** All promised times, costs and sizes, skew, and clusters beyond 12 nodes. S3, bad or changing input, regular expressions, `closest`, revisits and the limits of HTTP. That a takedown stops a read or export that has already begun; what a failed read had printed; that removed keys leave the disks; that `rotate` refuses without approval. Frozen clocks, snapshots with memory, racks, `cluster add`, `--accept-loss`, restores of a whole cluster, upgrades and old formats, and the one-machine `sort`.

## The fault harness

The final program differs from the candidate only in how an export to S3 clears its notes. The load average was 90 to 430. Each ran once.

| Build | Runs | Passed |
|---|---|---|
| Candidate | 766 of the 769 directed cases | 766 |
| Final | The other three | 3 |
| Final | 616 of seeds 1 to 1,000; there was no time for the rest | 615. [Seed 540 failed](bugs/resets-at-leader-refuse-removal-list.md) |
| Final | Seed 3007, with 1,000 nodes on 100 machines | None: [nodes passed `--memory`](bugs/thousand-nodes-pass-memory.md) |

Three folders of an earlier run were in the way, so the harness printed only the first 325 directed results. The rest count as passed because it deletes only the folders of runs that pass, and none was left.
The harness ran with its own small `--memory`. `leased_leader_cut_off_on_three` passed here, but failed in one earlier run, as its known issue says.

## Real keys, and the package

On the final program, a cluster of 0.8.0 sorted real URLs and CDX lines, was upgraded, and ran two later nights. Each table equalled `LC_ALL=C sort`. Nodes of 0.8.0 and 0.7.0 then refused its data folder, and changed no file in it.
The URLs are from the End of Term archive's seed lists, and the CDX lines are the National Library of Norway's, from webarchive-commons (both Apache-2.0).
`scripts/quickstart` passed on a fresh clone, and the README's commands passed with the installed package.
