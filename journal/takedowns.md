# Takedowns

In release 0.4.0 a takedown was a `merge --remove`. The keys came back with the next `submit`, a `rollback` or `TABLE@N`. The merge also
waited behind a stuck job, cleared a failed night's alert, and left no record. All of that was seen by running it as an archive's operator would.

## Where the keys are hidden

| Option | Why, or why not |
|---|---|
| Rewrite every kept version | Takes a job for each, and so waits, and fails while a holder is down |
| Filter on the nodes | Every node must hear of it before `add` returns, so one that is paused blocks it. Nodes also serve stored blocks without unpacking them |
| **Filter in the reader's `TableCursor`** | Chosen. Every read already asks the leader to open the table, so one catalogue write puts it in force |

Only the last was built. It guards against mistakes, not against whoever holds the cluster's secret, who can read the nodes' files anyway.

A job's record names the takedowns that it left out. A reader is sent only the others, and only within its bounds. So a takedown costs reads
nothing from the next night on, and a table without any pays one untaken branch a key.

Three things had to follow the filter: the `ETag`, or a cache would be told 304; the id of a shared export's draft, or a resumed export would keep parts
written before the takedown; and an export's check of its totals, which now adds the hidden keys.

## Where the lists lie

They lie in the catalogue, which makes them as durable as a commit with no new mechanism. The price is a limit, 1/64 of `--memory` for a table,
because the leader and any reader hold them. Chunks on the nodes would have no limit, but a look-up would then need a second round trip to a node that may be down.

## Jobs

A job's takedowns are fixed at submission, in the record that is written then anyway, so all nodes and all leaders leave out the same keys.
Files are reused if the base left out nothing that tonight's job must keep: a new takedown is applied to the base, and a lifted one ends the reuse for one night.
Since then, a `merge` [applies none](hiding-is-not-deleting.md).
