# An etcd member with a zeroed log or a short database never rejoins

Found by a later tester, a model, on 0.6.0.

## How it showed

The member crashed at every start, with "cannot use none as id" or a fault in its database, while the other two served.

## Cause

Damage was told only by a list of etcd's messages.

## The fix

Any crash with a trace of Go's now counts as evidence against the files, as does a log that cannot be opened or read. It does not if etcd names a cause that new files would not mend: a full or read-only disk, permissions, or a lack of memory, threads or descriptors.
As before, the member acts only beside a serving quorum, and keeps `member.old`.

Counting every exit was [tried in 0.3.0](../going-back-in-time.md#etcd), where an unknown flag erased the member.

## Tests

The case `damaged-etcd-never-rejoins`, with its variants `empty` and `database`.

## Cost

A member that crashes for a reason of etcd's own rejoins needlessly.
