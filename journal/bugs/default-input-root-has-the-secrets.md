# The default input root held the cluster's secrets

Found by a tester, a model, in release 0.8.0.

**How it showed.** `cluster init` makes the current folder the input root, and writes the secrets there. A token for one table copied the cluster's token into it.

**Cause.** Each node checked only its own copy of the folder.

**Fix.** [Any cluster's folder is known by its layout](write-token-reads-other-hosts-secrets.md), and such a token may name no files. The authority's key lies outside that folder, so input that is a PEM private key is refused by its content. Tar files of a backup were refused already. The default root stays, since it is now safe.

**Test.** `tokens/default_input_root_has_the_secrets`; `OtherContainersAreRefused`.

**Cost.** None.
