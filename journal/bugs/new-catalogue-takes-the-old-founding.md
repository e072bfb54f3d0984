# A new catalogue takes the old founding

Found by the project's own tests. No release had it.

## How it showed

`test_a_cluster_that_has_served_does_not_begin_again_until_told` gave up waiting for the first disk to be refused, in one run of about 100. That disk of the first catalogue had been taken into the second, and its files said that both had one founding.

## Cause

A candidate asks the keepers twice. By the first answers it chose the founding that the hosts had last served. If the operator deleted the hosts' notes just then, the second answers showed a new cluster, which began under the old founding.

## The fix

`recover` begins a new catalogue only if both rounds show a new cluster. Otherwise that campaign fails, and the next draws a new founding. It costs one more campaign in that rare case.

The first guess was the old etcd member on the same disk. That was [a fault of its own](old-etcd-member-stops-the-cluster-for-a-minute.md).

## Tests

The test above, which meets the race only by chance.
