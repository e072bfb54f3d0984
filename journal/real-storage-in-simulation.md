# The real store and keepers in the simulation

## The problem

[The simulation](real-leader-in-simulation.md) ran the real leader, but on a disk of 80 lines that could not rot, and on a catalogue that was one map and never forgot.
So it could say nothing of the code that decides whether a copy counts, or whether a write outlives an election. Testers found most bugs of that kind, with real processes, at a minute a try.
The [reconciler](reconciler.md) was about to replace all that chooses files to delete, so this came first.

## The shape

The chains of nights have a variant, `SoAreThoseOnTheRealStoreAndKeepers`, in which each node has a real data folder in `/dev/shm`.

| Part | Real | Stands in |
|---|---|---|
| Store | `Store`: publishing, layers, checks, setting aside, inventories, its start | Files have metadata and eleven bytes for keys. Sending a file, compaction and the scrubber's timing |
| Catalogue | `Keeper` with its log and its watch, `recover`, the quorum rules, `next_config` | etcd is a map. `KeeperFeed` has threads, so calls that take no time replace it |

Beside the old faults it has rot on running and stopped nodes, old disks that come back as copies or block by block, deletions that a power cut undoes, compaction at random, racks that are named late, appends,
keepers that lag, and an etcd that loses its last writes or all of them. About a fifth of the chains want three copies. It asserts:

- **No deletion leaves a needed range less safe.** The judge reads the real files, so a rotten copy does not count even if nobody has found it yet.
- **Each new leader recovers exactly the writes that were made.**
- `DeletionGuard` never has to refuse anything, and the health that the leader keeps up to date equals what a pass finds.
- In the end each range has just its wanted copies, in two racks if there are two, and nothing else is left.

The store and the keepers read clocks and draw ids themselves. Passing both in would have changed five classes for a test's sake. So the simulation defines `clock_gettime`, as libfaketime does, and `random_id` has one line that takes a seeded generator.

A seed takes about 0.2 s of CPU, against 0.03 s on the model disk, so 100 run by default. The model disk stays, since ten thousand folders would not do. The judge used to copy every disk twice for each deletion, and no longer does.

## Planted bugs

Each was planted by itself. The figures are the seeds that failed, first under the repairer and rebalancer of 0.9.0, and then under the reconciler. A fault was added in between, so those are not the same runs. A dash is not run. Since then each chain has been given one more rot, beside new racks.

| Bug | Old code, of 100 | New, of 100 | New, of 400 more |
|---|---|---|---|
| [A returning node's unchecked copy replaces a sound one](bugs/returning-copy-evicts-a-sound-one.md) | 20 | 8 | - |
| [A move](bugs/move-trades-sound-copy-for-rotten.md) does not check the copy that stays | 1 | 0 | 3 |
| [Both copies stay in one rack](bugs/copies-stayed-in-one-rack.md) | 1 | 0 | 1 |
| [A keeper that has gone back is believed](going-back-in-time.md) | 0 | 0 | 1 |
| [A file that is listed again during its deletion counts](real-leader-in-simulation.md#what-it-found) | 0 | 1 | - |
| [The target of a copy does not check its layers](bugs/verify-misses-layers-below-unreadable-delta.md) | 0 | 0 | **0** |
| [A version that only a reader holds is not repaired](bugs/open-version-is-not-repaired.md) | **0** | **0** | - |
| [No salvage of layers](bugs/rot-in-two-layers-loses-range.md) | **0** | **0** | - |
| [A start deletes a bare layer](bugs/put-back-layer-is-deleted.md) | **0** | - | - |

Those were real. These were made up:

| Bug | Old code, of 100 | New, of 100 | New, of 400 more |
|---|---|---|---|
| The store deletes a layer that a delta rests on | 77, as crashes | - | - |
| A delta on a damaged file stays listed | 11 | - | - |
| A check reads only the top layer | 2 | 2 | - |
| A new leader believes etcd over the keepers | 28 | - | - |
| A keeper takes a write after one that it has missed | 23 | - | - |
| A file dies with the first of its versions | - | 83 | - |
| The reconciler is not told that a node has changed | - | 7 | - |
| Or that a run has gone | - | 4 | - |
| A check counts after its node's restart | **0** | **0** | **0** |
| An order to delete is not fenced | **0** | **0** | - |

So it finds five of the nine real ones, but three of those only with hundreds of seeds. **Run a thousand after a change to what is deleted.** Three that it misses need two machines at fault, or an operator.
The fourth needs a rotten layer on just the node that a repair then picks. The keeper's bug needs four things at once, so a fault was added that does them together.

## What it has found

| Where | What |
|---|---|
| The reconciler, before it landed | A layer that `DeletionGuard` kept for a range at risk was never looked at again, and so stayed for good. The chains on the model disk found it |
| The rule for a mirror's leftovers, taken over from 0.9.0 | A drained node's runs were deleted as soon as all ranges were mirrored, before the copies had been checked. With a rotten one, the range was then on one disk. 1 of 1,000 seeds |
| Likewise | A spread version gave up a drained node's copy of a segment that a later version shared, which has no runs to rest on. `DeletionGuard` refused that. 1 of 1,000 seeds |
| The judge | In 2 of 800 seeds a merge committed within 10 ms of another check that found rot in its base, before the node had listed that. Nobody could have known, so such damage counts as coming just after the commit |

It has found no bug in the store or the keepers, and seeds 0 to 1,599 now pass.

## What it cannot see

- **Missing syncs.** A power cut loses only runs that were never synced, and undoes deletions. The fault harness has a shim for the rest.
- **Races within a node,** since each call runs whole. `copy_delta` is followed by hand in `tests/simulation/copies.cpp`, and there every sender checks its file.
- **The feed, leases and the wait for watchers,** and so snapshots that come back with their memory. A write that only a minority has is always in etcd too.
- **Two machines' disks at fault,** as in [rot in two layers](bugs/rot-in-two-layers-loses-range.md), and anything that an operator does to folders.
- Rot within 10 s of a file's last reading on a running node, which can fool any check.

Next: two losses at once for the chains with three copies, which needs five keepers; and chunks on the real store, so that appends have real uploads.
