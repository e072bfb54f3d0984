# An interrupted `rotate` kept the old tokens, or cut the nodes off from etcd

**How it showed.** Found by independent testing of 0.6.0 (a model). After Ctrl-C at one rename, `--finish` called tokens invalid that still worked. At another, the repeated `rotate` made a chain that no running etcd member trusted.

**Cause.** The command changed seven files one by one in its own folder, and the next run took whatever it found there for a whole set.

**Fix.** A change is made in memory, agreed on by the keepers, and installed through the same `pending` file that nodes use. Any command completes an install that was cut short.
The secrets themselves show a rotation's stage, and `rotate` and `rotate --finish` each go on from it.

**Tests.** The cases `tokens/rotate-interrupted-keeps-token` and `rotate-interrupted-stops-cluster`; `tests/test_cluster_file.py` kills both commands at later and later renames.

**Cost.** `secrets/` holds `rotating` or `finishing` while a command is unfinished.
