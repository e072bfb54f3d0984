# The certificate did not name a host whose address was edited

**How it showed.** Found by a tester (a model). HTTPS clients refused such a node. Two etcd members that were moved to such hosts could not reach each other, so the loss of the third stopped the cluster.

**Cause.** Only `cluster add` and `cluster rotate` issued the certificate.

**Fix.** Every change goes through one check: if it puts HTTPS or etcd on a host that the certificate lacks, that is issued again, or the change is refused if the authority's key is not at hand. `sync` takes `--authority-key`, and with the key also mends a certificate that an earlier release left short. The certificate now names the host of a node's `address` as well as of its `http_address`.

**Tests.** The cases `tokens/edited-address-lacks-certificate` and `membership/members-on-edited-hosts-lose-quorum`, and `test_an_edited_host_is_sent_only_with_the_authoritys_key`.

**Cost.** An edit that names a new host needs the authority's key, as `add` does.
