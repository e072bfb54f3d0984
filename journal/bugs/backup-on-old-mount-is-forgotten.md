# A backup that went to an old mount was forgotten

Found by a tester, a model. It is a gap of [the record of a place's last backup](same-cluster-restores-old-copy.md).

**How it showed.** For one night every machine mounted an old copy of the place, and that night's backup went there. Once the mounts were mended, `restore` took the night before with exit 0, so keys were missing and a taken-down key was served.

**Cause.** Within one series only numbers were compared. A copy has the same series, and gives the same numbers again.

**Fix.** Unless the newest backup is the very one that is recorded, it needs both a higher number and a date that is no earlier. `backup` warns when the place lacks the recorded one. It does not refuse, since the real server may be lost, and a backup on the copy is then better than none.

**Test.** The cases `backup-on-old-mount-is-forgotten` and, for the warning, `other-name-restores-old-copy`.

**Cost.** Up to two more calls to the leader for a backup. If another cluster makes a later backup in the place with a clock that is behind the recorded one, a restore here needs `--backup`.
