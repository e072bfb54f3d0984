# `cluster replace` made a dead node a keeper

**How it showed.** Found by a tester (a model). A host with two nodes died, and no machine was free. `replace` made its second node the keeper, waited two minutes and failed.

**Cause.** Only the keeper was marked as drained, and the step that makes the number of keepers even does not know who is up.

**Fix.** `replace` and `recover` drain all nodes of the machine that do not answer. If that step would still pick a node that is down, `replace` refuses at once and names it.

**Tests.** The case `membership/replace-picks-dead-sibling`, and `test_replace_makes_no_dead_node_a_keeper`.

**Cost.** Each of those nodes needs its own `drain --undo` if the machine returns.

**Gaps.** `add` and `drain --undo` still pick a node that is down [if a rack is fatal without it](rack-edit-makes-dead-node-keeper.md), since it looks like a host that is about to be started. `replace` of that node mends it.
