# On a disk that root has overfilled, a restarted etcd member cannot write

Found by a tester, a model. **It is open.** Nothing is lost.

**How it shows.** The disks are full, and root has written 350 MB into ext4's reserve. A node that is restarted loses its etcd member, and after two the cluster has no leader, so `rm` fails. A disk that is out of inodes does the same.

**Cause.** At each start etcd cuts its log and allocates it again. The blocks that it frees, and those that the node's reserve releases, go to root's overdrawn reserve, so an ordinary account cannot have them back.

**Not tried.** The keeper's files hold their blocks for this reason, but etcd's are etcd's own. A fix needs a file system of its own for etcd, or a catalogue that can serve without etcd. Until then, free some of root's files.

**Test.** The case `root-logs-stop-restarted-etcd`, marked.
