# Versions, and a job's input

## The problem

In 0.3.0 a commit replaced the table and deleted the old one. Four ordinary mistakes then lost data with exit code 0: a pattern that matched
nothing on one node, a file that vanished between a job's start and a node's restart, empty input, and two jobs that committed in the other order
than they were submitted. Later nights also need the old version, as their base.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is kept | Two versions, and a mirrored one until its successor is mirrored | One: no rollback, and a spread table would replace a mirrored one |
| Order of commits | A table's jobs run one after another | Run at once and commit in order: the second job's base is not known until the first commits |
| What a job reads | Each node's listing is stored in the catalogue before any sorting, as a count, a size and a digest of names, sizes and times | The list itself: 1,000 nodes of 10,000 files do not fit etcd |
| Naming a file that went missing | A sketch of a few hundred bytes (`input/name_sketch.h`) | The first three names, which was built first. The fault harness showed that it named the wrong files in any longer list |
| A file edited in place, with its old size and time | The listing has ctime too | Size and mtime alone, also built first. The harness got a table of the new bytes |
| A node with no input | An error, unless `--nodes` leaves it out | Skipping it, as 0.3.0 did: an unmounted disk looks the same |

## Recognising files

Each file's stored bytes get a keyed digest while they are sorted. The next night reads every file whose size matches one of the base's.

| Digest | ns a byte |
|---|---|
| libsodium's Poly1305 | 0.29 |
| OpenSSL's Poly1305, of blocks of 64 KiB, with the tags hashed and summed | 0.09 |

A sum over blocks lets nodes that share one file add up their parts. [digest-cache.md](digest-cache.md) says when the read is skipped, and
[reloading-datasets.md](reloading-datasets.md) how a dataset's files are recognised.

## Wrong guesses

- **That last night's ranges are affordable tonight.** A plan is priced as if every range were sorted anew, and a first night on long lines
  with short prefixes spent all that the bound allowed. The next night also paid for a probe of the base, at its worst price of 96 KiB, and so fell back to a first night in 5 of 7 tries.
  Slack of an eighth hid it in tests and broke the proof. Now the probe pays what it sent, the model for changes gets only what the
  ranges leave, and a first night leaves an eighth unspent.
- **That a merge's `changed` follows from the totals.** With `-u` and a range sorted anew it does not, so it is then an upper bound.

## A node that is lost during the sort

Its share went to all the others, so each had two sources. Ten sources of 28 ranges, at 4 KB a slice, cost 1,147 KB against a budget of 805 KB, and the job started
from scratch. The fault case `night_holder_down_rewritten` failed for that.

| Option | Verdict |
|---|---|
| Accept the ranges whenever whole keys fit the bound | Built, and taken out again: that case's keys do not fit |
| Price a slice's rounds by the longest key | On paper about 820 KB for keys of 100 bytes, and one long key undoes it |
| Join the base's ranges | A delta has one parent, so joined ranges must be sorted anew |
| Give the lost share to one node | It would then hold up every range, and a dataset's chunks cannot go just anywhere |
| **Nodes with two sources sort them again as one** | Kept. It costs one more sort, and is done only if the base's ranges could not be paid for otherwise |

## Left

Removal lists go whole to every node, which suits takedowns and not lists of gigabytes. Origins must filter before they sort, or their proof of D would count keys that
are gone, and each has keys of every range. Only a merge's holders could do with a share, and that needs the list sorted and cut by range first.
