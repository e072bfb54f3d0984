# What a stolen token had added outlasted a rotation

Found by a model that read the code.

**How it showed.** Someone with the token added a node on another port of one of the cluster's hosts, an output root, or a created token. `cluster rotate` kept them all, and sent the new secrets to that node.

**Cause.** The token is enough to change the file and the tokens. `rotate` checked only that the certificate [names every host](rotation-trusts-unnamed-host.md).

**A wrong proof.** A colleague's edit and a thief's have the same bytes, so no fix was thought possible. But `rotate` may refuse both, and ask the holder of the authority's key.

**Fix.** The secret `approvals` has a MAC, under that key, of each node's addresses and folder, each root, the folder of secrets and each created token. A command that has the key approves what it adds itself, and `sync --authority-key` approves and lists the rest.
`rotate` names what lacks approval, and changes nothing. It checks the very revision that it changes, after which the old token can change no more.

**Not chosen.** A list beside the key is lost where only the key is copied or restored. A list in the certificate would grow every handshake.

**Left.** An approval stays valid until the next rotation changes the key. So someone with the token and an old copy of the folder can bring back, unnoticed, a token or root that was approved and removed since the last rotation. That takes a client of their own. Drains, racks and memory give no access, and need no approval.

**Tests.** The cases `stolen-tokens-edit-outlasts-rotation` and `stolen-tokens-root-outlasts-rotation`. `KnownIssue.ARevokedTokenCannotBeBroughtBackWithItsOldApproval` is expected to fail.

**Cost.** After tokens were created over HTTP, or the file was edited from a folder without the key, `rotate` needs one `sync --authority-key FILE` first. So does a cluster that an earlier release has changed. The bundle grows by 33 bytes a node, root or token.
