# A table remembers its removals

**The problem.** `merge --remove` and `/outback/delete` took keys out of the table, but not out of its input files. The next usual `submit` brought them back and exited with 0, though the manual advised that very way for large takedowns.

**The rule.** Each removed key or prefix leaves a *mark*. A `submit` whose input has a marked key is refused, unless it says `--keep-removed` or `--undo-removals`. A merge or a post of the key clears its mark.

## Where marks live

| Option | For | Against |
|---|---|---|
| **In the catalogue, as a log that versions share** (built) | Atomic with the commit. A rollback needs no work, and a backup is one more file | Bounded by the leader's memory. Each mark goes to every keeper and to etcd: 90 bytes of `load` a key on eight nodes, where the list itself took 14 |
| In files on the nodes, beside each range | No limit | Hashes have no order, so each origin needs all of them. They would need repair, moves and merges of their own |
| As one more takedown | No new code | It keeps the keys' text, and holds a twentieth as many |

Past the limit, the table only remembers that it has lost count, and refuses every `submit` until `--undo-removals`. To refuse the merge instead would have left no way to delete many keys.

A mark is 96 bits of SipHash under a secret of the table. With 64, a table of 30 billion keys and a million marks would have a false match with odds of 1 in 600, and `--keep-removed` would drop a sound key.

**A wrong guess.** Prefixes were first stored as text. The case `cleared-place-keeps-removed-url` then found the removed URL in the backup. Now a prefix is its length and two hashes: one pass over a key gives the cheap one at each marked length, and only a hit costs the keyed one.

## Who checks

Only origins do, as they apply takedowns. No version has a key that its own marks cover, so files that a night reuses, and keys that it sifts out, need no look. Two cases break that, and both are caught:

- `--keep-removed` left keys out of the base's files. Those are reused only with that option and the same marks.
- A client has left out the files of a version that a removal then replaced. No base is offered while a removal is queued, and otherwise the job fails.

## Clearing marks

| Option | Why not |
|---|---|
| Ask at `submit` whether the base has the key | A read for each hit, which the byte bound cannot pay for. A key that was posted again and later dropped would stay marked |
| The client or the leader checks a post | They do not see `--local` input, and a removal that is ahead in the queue has no marks yet |
| **The merge's origins check** (built) | Each must hold the marks. A node keeps the last few sets, so posts fetch them only after a change |

An origin names cleared marks by their numbers, so neighbours cost a few bytes. A key under a removed prefix needs a hash of its own. These are sorting bytes: a source may send 16 KiB and half of its keys' prefix credit, and the job's budget must pay for storing them. If either falls short, the marks count as lost.
The first of those limits is not part of the [proof of the bound](byte-bound-proof.md). It is charged to the job's budget, and real keys leave several times as much unspent.

## Cost

Four nodes of `256M` on one busy machine sorted four million URL-like keys from scratch, three times each in turn. The 680,000 keys to leave out are near the limit for that memory.

| Night | CPU seconds | `load` |
|---|---|---|
| Nothing to leave out | 3.3 to 3.6 | 0 |
| `--remove` with the list | 4.9 to 5.2 | 50 MB |
| `--keep-removed` | 4.7 to 5.4 | 8 MB for each node that lacks the marks |

No node passed 126 MiB. A node's first post to that table took 0.3 s, since it fetched and sorted the marks.

## Beside it

`--max-shrink` now leaves out the keys that takedowns drop. A version records how many its `submit` left out, and only a rise is excused. So a takedown excuses one night, and not each one after it.

## What is next

The append log must clear marks when it flushes, and its tombstones must set them. Marks that are kept with each range would end the limit, if a range's holders did the check.
