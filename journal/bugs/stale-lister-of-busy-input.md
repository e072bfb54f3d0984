# While files arrive, one stale mount fails a job or commits it short

Found by a tester, a model, in [the witnesses](stale-leader-mount-fails-shared-job.md). It was never released.

**How it showed.** One machine lacked a folder, and files kept arriving. Jobs failed, or committed without that folder if it was busy too (3 of 3 and 4 of 4).

**Cause.** No two views were equal. The lister then counted as sound if its own view changed, and as stale if not, and either could be wrong. A sort takes a busy folder that a listing lacks for a late arrival, and so confirmed it.

**Fix.** Without a majority, all machines vote again, on the files from before the listing began and the objects up to the newest that any had seen. Arrivals of files do not change those.
If there is still no majority, the view with the newest object, or else the most files, wins. If that is wrong, it has files that others cannot see, which fails the job.

**Failed attempt.** To have every machine vote once. All four cases still showed the bug.

**Left.** If whole folders of old files are renamed into place between the walks of the second vote too, a stale view that has gained more files than it lacks can win.

**Tests.** The cases `one-stale-node-commits-without-busy-folder`, `unmounted-leader-commits-without-busy-folder`, `unmounted-leader-fails-busy-shared-job` and `arrival-makes-stale-node-the-lister`.

**Cost.** One more walk and call for each machine, if the input is busy.
