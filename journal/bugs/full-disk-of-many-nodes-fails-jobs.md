# One full disk under eight nodes failed jobs

Found by a tester, a model, in release 0.8.0.

**How it showed.** One of three machines ran eight nodes on a full disk. `submit --shared --mirror before-commit` often failed with "No space left", though the others had room.

**Cause.** A failure rested only its node, so a range's second copy went to one neighbour on that disk after another. Six failures end a job.

**Fix.** A job counts disk refusals by machine, and sends copies and recovery files to the machine with the fewest. It is only a preference, so a disk that gets room again can still be used.

**Test.** `tests/cases/copies/full_disk_of_many_nodes_fails_jobs.py`.

**Cost.** After one refusal, a machine may get no more copies in that job. Background moves even that out.
