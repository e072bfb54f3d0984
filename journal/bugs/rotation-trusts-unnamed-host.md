# A rotation sent the new secrets to a host that a stolen token had added

Found by a model that read the code. **It is fixed for other hosts than the cluster's own. The rest is open.**

**How it showed.** Someone with the token added a node to the cluster file, at an address of their choice. `cluster rotate` fetched that file without a word, and sent the new secrets to all of its nodes.

**Cause.** The token is enough to change the file, and `rotate` trusted the file.

**Fix.** `rotate` needs the authority's key, which is not among the hosts' secrets. It now refuses unless that key has signed the hosts' certificate, and the certificate names every node's host. Once the rotation has begun, the old token can change nothing.
In a first version, any `add` or `sync` of the operator's then named all hosts, as a tester showed. They now name only those that they add themselves, and `sync` points out the rest. `sync --authority-key FILE` names those.

**Why no fix exists for the rest.** An edit that needs no new name is open to anyone with the token: a root, a port, a further node on one of the cluster's hosts. Let a colleague make it from a copy of the folder in one history, and a thief with the same bytes in another.
The first must outlast a rotation, and the second must not, but all messages are the same. The same holds for created tokens.

**The gap in that proof.** Another model found that it leaves out refusing, which no promise forbids, and which `rotate` already does for a colleague's new host. The holder of the authority's key can tell the two edits apart. The fix left to try is that `rotate` shows the edits and created tokens which that key has not approved, and goes on only once it has.

**Tests.** The cases `rotation-trusts-unnamed-host` and `sync-names-unnamed-host`. `stolen-tokens-edit-outlasts-rotation` is expected to fail.

**Cost.** After an edit that gave a node an `address` on a new host, from a folder without the key, `rotate` needs a `cluster sync --authority-key FILE` first. So does a certificate that an earlier release's command left without a host.
