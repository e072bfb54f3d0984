# Tokens with one right

## The problem

A crawler needed the token that can delete every table, which is also the key of TLS between nodes. Ending it took a rotation of all secrets.

## Where they are kept

These were weighed by argument, and only the last was built.

| Option | Verdict |
|---|---|
| Signed tokens, with nothing stored | Revoking needs a list anyway |
| Records in the catalogue | A restored backup would revive revoked tokens, and the gateway would need a second cache with its own lease |
| One more secret in the [agreed bundle](agreed-configuration.md) | It is in each node's memory, and its lease already ends tokens. A change needs most keepers |

So `grants.json` maps each token's hash to its right and tables. `revoke` agrees on a bundle without it and sends that to all nodes. If one is silent, it waits until a leader has the bundle, and then for one lease.
It does all of that even if the name is unknown, so that the repeat of an interrupted `revoke` still waits.

Commands used to change the bundle only through a folder, and sent along any edit in it. A node that serves `POST /v1/tokens` may have a read-only folder, or one with an edit that nobody has sent. So `edit_secrets` starts from the keepers' bundle.

## What a right includes

`write` includes reading, since a writer must follow its jobs and list takedowns. `append` does not, so a crawler's token shows nothing.

A job can copy any file under an input root into a table, and by default the root of `cluster up` holds the cluster's own folder. A writer could so read the full token. Such a token may therefore name files only if no root holds the secrets.

## Checks

The `token_*` fault cases use a token on every node while it is revoked and one machine is paused, cut off, without power or rolled back. With the wait taken out, only the case with a cut-off leader failed at first.
A cut-off follower accepted the token too, but had no table to show. The cases now count a 403 as acceptance, and catch both.
