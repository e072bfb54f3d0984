# A cluster whose addresses were edited has no leader, and names no cause

Found by a later tester, a model, on 0.6.0.

## How it showed

A stopped cluster was copied, and new addresses were put in its cluster file. All nodes ran and no etcd member served. The advice was to run `recover`, though no machine was gone.

## Cause

The first guess was that etcd's files list the old peers. But etcd now begins again after 40 s, and the new members did not serve either. The certificate names the old hosts, and etcd's members check that of one another.

## The fix

Nodes cannot issue a certificate, since the authority's key is not on the hosts. So when etcd does not answer and most of its hosts are not in the certificate, commands say that, and give the steps of [a move](../../docs/backup.md#moving-to-new-hosts).

## Tests

The case `moved-to-new-addresses` waits for the advice, follows it, and reads the table. The fix costs nothing while etcd answers.
