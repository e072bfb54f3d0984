# An output root has an identity

A node cannot tell the shared folder from an old mount or a bare mount point, nor its S3 store from another with the same bucket.
Release 0.7.0 let the machines vote on each export. Each version of that vote was broken by the next case, with exit status 0 and the files in the wrong place:

| Rule | Broken by |
|---|---|
| Any two machines that see one draft | [Two stale machines of five](bugs/export-lands-on-old-mount.md) |
| The largest group | Two of four (`export-tie`); two of five while the real server is [full or stalls](bugs/full-folder-sends-export-to-old-mount.md); three of five after a reboot |

No count can say which storage the operator means. So a root now holds an empty file, `.prefixsort-id-NUMBER`, and the catalogue records the number.
A node gets work only if it finds the file, and looks again before each piece. If machines differ before there is a record, the operator says which is right.

## Options

Only the chosen ones were built. The others fell to the cases named, by reasoning.

| Question | Option | Why, or why not |
|---|---|---|
| What is the identity? | The device number, or the endpoint's URL | Differs between machines for the same storage |
| | One file with the number inside | Two first exports, or two clusters on one root, overwrite each other's. Some S3 servers have no conditional PUT |
| | **A file with the number in its name** | Writers never meet. The catalogue's compare-and-set picks one, and the loser removes its file |
| Who picks the number? | The client | A step that hangs is repeated on another node. The same number could then lie on both servers, and they would seem one |
| | **The node that writes it** | |
| When is it recorded unasked? | All machines that answer agree | While the real server stalls, only the stale machines answer, and they agree. The wrong root would be recorded for good |
| | Every machine answers and agrees | One hung mount or dead machine among 800 fails the first export. Four older cases demand that it goes on |
| | **No machine sees another, and most reach it** | The count never chooses between two views. It only says when there is too little evidence |
| No node finds the file | Record again if all agree | That is how it looks when all machines have the old mount. **The operator must say so** |

## Copies

An identity alone is weaker than the vote was in the likeliest story: the operator copies the root to a new server with `cp -a`, and some machines keep the old mount. Both have the file.
Changing the identity at each export would not help, since the copy has the latest, and it would lock out a cluster that was restored from a backup.

So each export also puts a new mark among its drafts. A machine that has the identity and lacks the mark proves that there are two, and the export fails until the operator names one.
The same check finds a mount inside the root that differs between machines.

An NFS client remembers for up to a minute that a name was absent, and the nodes have looked at the target's path before its folders were made.
A node therefore opens each folder on the way before it says that a mark is absent. That was not tried on NFS.

## Costs and limits

- Each export waits for every running node's answer, where the vote stopped at a majority. A mount that has just begun to hang costs 20 s, one that is known to 2 s, and a store that one node cannot reach up to 30 s.
- Each node gets two small calls an export, and makes one `stat` or HEAD a part.
- Three cases demanded a first export's success among machines that differ. They now accept a clear failure there, name the root, and then demand all that they did. The control of a fourth names it too.
- Nothing detects it if most machines are stale in the same way, unless another sees a copy or [a new server](bugs/export-lands-on-old-mount.md#with-an-identity), or no identity is recorded yet.

## A tester's try

A model that did not write the rule read the four changed cases. Each gives up success only where two places look alike, and demands it once the root is named.

It then moved three machines of five to a new server, without `output-root set`. With a copy on a full server, the export failed clearly. With an empty server, or a copy that hangs, it went to the old one
and exited 0. The case is `two-machines-keep-replaced-root`.

Now every export needs what the first did: most machines must find the root. Those that `output-root set --node` left out are not counted, and the record has their number. The count only refuses; it never picks the other view.

| Other option, not built | Why not |
|---|---|
| Record how many machines saw the root | After growth from 3 machines to 100, two stale ones would be enough again |
| Refuse if any machine has lost the root | One bare mount point among 800 would stop all exports |

It has three costs. An export fails while half of the machines are down. A server that stalls for only some machines is awaited for one minute, not ten.
And `most-nodes-export-to-old-mount` demanded success in the very state in which the new case demands a refusal: three machines of five see an empty folder. It now accepts a clear failure, names the root, and then demands all that it did.
