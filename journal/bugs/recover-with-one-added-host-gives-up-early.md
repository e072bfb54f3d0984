# `recover` gave up before etcd had begun anew

Found by a tester (a model).

**How it showed.** With two of three machines lost and one host added, it exited with 1 after 30 s, and took effect later.

**Cause.** The added keeper's empty config passed for a quorum, and etcd's surviving member waits 40 s before it abandons its disk.

**Fix.** The command goes by the newest records' config, and waits up to two minutes if it has moved a member.

**Test.** `tests/cases/catalogue/recover_with_one_added_host_gives_up_early.py`.

**Cost.** None.
