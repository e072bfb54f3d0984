# Another catalogue overwrites the real one

Found by independent testing of 0.6.0, by a model.

## How it showed

- A spare host still had a trial cluster's folder. Within seconds the real cluster listed only the trial's table.
- After a power cut, all nodes started before their disks were mounted. They served an empty catalogue, which then overwrote each real keeper as its disk returned.

## Cause

Nothing on disk said which catalogue it was of, so a new leader took the highest stamp that it could find. Empty keepers founded a catalogue without a word.
And a keeper kept the records that it gave up only after `cluster recover`, though a leader also goes on without them when most disks are empty or restored.

## The fix

| Part | Rule |
|---|---|
| A founding | The first leader draws a random number. It is in the catalogue's config, so etcd and each keeper's log have it, and in each data folder's `founding` file |
| Keepers | One of another founding takes no request, and counts as absent |
| Nodes | The leader's first call names the founding. A node of another refuses it, so its files are never listed, and never deleted |
| Which founding serves | That of most keepers. Fewer than half cannot overrule etcd, or the file below |
| `cluster.json.served` | Each host notes the founding beside its cluster file, which is not on the data disk. While any keeper's host has one, no leader begins an empty catalogue |
| Gaps | Any leader that is not sure of the last write records a gap, as only `recover` did. A keeper that is off that line of descent links its records and files into `later-records/` before it is overwritten |
| Upgrade | Old folders are marked as *unnamed*. Their first leader draws an odd number and records a gap. Unnamed folders join only an odd founding, so a new cluster refuses them |

Rejected, by argument:

- An id in the cluster file. A cluster with no disks mounted has that too.
- A node that exits on a strange leader. If the stranger is the leader's catalogue, the real disks must stay up until they are a majority.
- Letting the `.served` file decide which founding serves. A backup could then not be restored into hosts that had been started once.
- Ranking states by their gaps, so that the live branch always wins. A gap that reached one keeper and was never confirmed would beat confirmed writes.

## What is left

A trial's folder of 0.6.0 or earlier has no founding, so a cluster that was itself upgraded cannot tell it from one of its own that returns late. It never replaces the catalogue.
Its records are kept if they are later than the upgrade's, and otherwise it is cleared like any old disk. Two foundings of one cluster file also share etcd's ids, which only costs time: see [the etcd bug](etcd-stays-down-after-a-restore.md).

## Tests

`tests/test_cluster_identity.py` (all four fail on 0.6.0), `src/catalog/founding_test.cpp`, and the cases `foreign-folder` and `unmounted-disks`.

## Cost

A cluster whose disks were all wiped on purpose waits until the `.served` files are deleted. An election asks the keepers once more if etcd is new. The epoch rises by 1,000 to 2,000 at the
upgrade and after a restore. There are two new files, and new fields in the keepers' messages. Nothing was timed; no job's path changed.
