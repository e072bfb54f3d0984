# Hosts that are all rebuilt from the first folder serve an empty catalogue

Found by a tester, a model. **It is open, and no fix exists.**

**How it showed.** A cluster had grown from three hosts to six. The first three lost all disks, were set up again from a copy of what `cluster init` had written, and started while the rest were down. They served no tables.

**Cause.** Nothing that they have or hear says that the cluster has ever run.

**Why no fix exists.** Take two histories. In the first, `cluster init` writes a folder, it is copied to three empty hosts, and they start: the manual's set-up, after which `ls` must answer. In the second, the same happens again a year later, from the same copy, while the added hosts are silent.
The three hosts and the client have the same bytes and get the same messages in both, so they answer in the second too. A time limit on the folder would only move the line, since a set-up may take any time. A command that founds the catalogue would be part of the set-up, and be repeated with it.

**What can be told apart.** A host that has kept its `cluster.json.served` makes all wait, and so does the latest folder. Once two of the added keepers are heard, [the rebuilt hosts stop](rebuilt-first-hosts-found-new-catalogue.md), also if [they have changed their secrets](abandoned-secrets-undo-revocation.md). The real catalogue is never overwritten.

**Test.** The case `rebuilt-first-hosts-serve-empty-catalogue`, which is expected to fail.
