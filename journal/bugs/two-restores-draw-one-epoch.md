# Two restores of one backup drew the same epoch

Found by a run of the case `given-up-disk-undoes-restored-cluster`, which had always held before. **It is fixed.**

**How it showed.** A backup was restored twice, and a disk of the first restore returned after the second. The cluster, which had three keepers and etcd on its side, stopped and named two histories. Nothing was lost.

**Cause.** The logs showed both restores leading in epoch 1812. A gap was known by its epoch alone, which is one of 1,000. So once in 1,000 times the abandoned history seemed to have the live one's gap and then a further one, as if it had
chosen to go on without it. By reading the code, it would have won if etcd had been empty. The first guess was a recent change to how etcd is weighed, and that was wrong.

**Fix.** A gap has a random id of 32 bits, as a term has, and `is_same_gap` compares both.

**Test.** `Descent.TwoRestoresOfOneBackupThatDrawTheSameEpochAreToldApart`, which failed before.

**Cost.** Five bytes for each gap in the catalogue's config. Stored gaps have the id 0 and compare as before.
