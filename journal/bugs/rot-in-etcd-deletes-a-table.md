# One wrong bit in one etcd member deletes a table

Found by a later tester, a model, on 0.6.0.

## How it showed

One bit of a table's key flipped in one member's database. A leader that read from that member knew no such table, and deleted both copies of every segment. With the bit in a takedown, `cat` gave the keys that were taken down.

## Cause

If etcd's head equalled the keepers', a new leader took all records from one member. etcd does not check its database as it reads. A keeper that had to catch up was filled from the same read.

## The fix

Each write to etcd also stores a digest of the head and of all records. It is a sum of hashes, so a missing record shows too, and a write needs to read nothing. Every read of the records checks it.

| Who finds a mismatch | What it does |
|---|---|
| A new leader | Logs `etcd_damaged`, and reads the next member. It believes nothing of the damaged one, not even its epoch. If a keeper is as new, etcd is written afresh from that |
| A leader that fills a keeper | Withholds the last page, so the keeper drops the rest, and steps down |

Reading always from the keepers was considered. But etcd is the only copy when all keepers are empty, and that read needs the check anyway.

An etcd of 0.6.0 has no digest, so the first leader rebuilds it from a keeper. If it is ahead of all keepers it is taken unchecked, that once.

## Tests

The case `etcd-bit-flip-deletes-table`, and `ARecordThatIsWrongOrMissingInEtcdReachesNoLeaderAndNoKeeper`.

## Cost

One more small key in each write to etcd, and a hash for each record in the leader's memory. A candidate reads etcd before it asks the keepers, so one that then lacks a quorum has read in vain. Nothing was timed.
