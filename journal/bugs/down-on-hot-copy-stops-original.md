# `cluster down` on a copy stopped the original

Found by a tester, a model.

**How it showed.** A local cluster's folder was copied while it ran. `down` on the copy exited 0 and stopped the original (2 of 2).

**Cause.** The copy has the same pid files, and a running process in those passed for proof that this folder runs.

**Fix.** A pid file names its own path. If that is in another folder, and the file there names the same running process, commands refuse. A folder that was moved while it ran can still be stopped.

**Test.** The case `down-on-hot-copy-stops-original`, which failed before.

**Cost.** A third line in pid files.
