# An old etcd member stops the cluster for a minute

Found by the project's own tests: `test_a_cluster_that_has_served_does_not_begin_again_until_told` gave up waiting for a healthy cluster in one run of 64.

## How it showed

A member's disk returned from before etcd had begun again. It had seen more elections, so it won the next, and the others could not follow its log. No data was at stake, since the keepers hold the catalogue.

| The other members | Before | Now |
| --- | --- | --- |
| Were serving | A leader after 32 to 35 s, the member back after 71 to 73 s | 13 to 15 s, and 17 s |
| Started with it | Not healthy after 60 s | A leader after 35 to 42 s |

These are from two to six runs each, of three hosts on one busy machine.

## Cause

While no member serves, each call to one takes its whole second to fail. An audit made about ten, so it lasted 14 s, and the member stepped aside only after two.
It then started from the same files, and needed further audits to find that it was stuck.

Members that have not served since their start do not answer who leads. Only the rule for hopeless outages ends that state, and the same audits delayed its looks.

## The fix

In `src/cluster/etcd/etcd_member.cpp`, the audit is left out while no member serves, since all its evidence comes from one that does. A member asks twice, four seconds apart, whether it leads in vain.
If it has not served since its start, and the others serve without it, it rejoins at once. That is now quick enough for an outage to count as hopeless after 30 s instead of 40.

## Tests

`tests/test_etcd_return.py`, which failed in 3 runs of 4 without the fix. In the others the members' logs happen to fit, and the difference in their keys is found at once.

## Cost

Members that cannot serve for 30 s, not 40, start over. A leader of etcd whose reads and those of a follower fail twice, about six seconds apart, is restarted.
