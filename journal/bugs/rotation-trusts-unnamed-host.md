# A rotation sent the new secrets to a host that a stolen token had added

Found by a model that read the code.

**How it showed.** Someone with the token added a node to the cluster file, at an address of their choice. `cluster rotate` fetched that file without a word, and sent the new secrets to all of its nodes.

**Cause.** The token is enough to change the file, and `rotate` trusted the file.

**Fix.** `rotate` needs the authority's key, which is not among the hosts' secrets. It now refuses unless that key has signed the hosts' certificate, and the certificate names every node's host. Once the rotation has begun, the old token can change nothing.
In a first version, any `add` or `sync` of the operator's then named all hosts, as a tester showed. They now name only those that they add themselves, and `sync` points out the rest. `sync --authority-key FILE` names those.

Edits that need no new name [have their own fix](stolen-tokens-edit-outlasts-rotation.md).

**Tests.** The cases `rotation-trusts-unnamed-host` and `sync-names-unnamed-host`.

**Cost.** After an edit that gave a node an `address` on a new host, from a folder without the key, `rotate` needs a `cluster sync --authority-key FILE` first. So does a certificate that an earlier release's command left without a host.
