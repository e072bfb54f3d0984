# `ls` counted a copy that had just been lost

Known from the design.

**How it showed.** A machine was stopped without a word and its folder deleted. `ls`, run at once, named it as a holder.

**Cause.** The leader gives a silent node up after 4 s, and `ls` printed its view.

**A wrong guess.** It was first argued that no fix is possible, since a destroyed machine looks like a late one. Another model found that the argument itself named a way out, which is to wait.

**Fix.** `ls` and `versions` first call every node that is up (`call_the_roll`). For one that does not answer, they wait until it answers [by way of the leader](ls-trusts-a-queued-heartbeat.md) or is given up. If neither happens, as while a job needs that node's own files, they name the node after 24 s and go on.

To show a silent holder as lost after a short wait was rejected: on a busy machine it would call sound tables at risk. Metrics and the lists over HTTP are polled, and still give the leader's view at once.

**Test.** The case `ls-counts-a-lost-copy`.

**Cost.** A connection to each node for each `ls`, and a wait of about 4 s just after a machine stops. Not timed, nor tried among hundreds of machines.
