# A switched link mixed two nights

Found by a tester, a model, in release 0.8.0.

**How it showed.** `current` was switched during a job, to files of the same sizes and times of modification. The table had keys of both.

**Cause.** Every node but the lister took any file whose time of change was before the listing for its own copy.

**Fix.** Machines now say which times of change they saw. If all saw the lister's, every reader is held to those. Where machines do have copies, the node that checked the list is held to its own walk, as before. Another node of that machine, or one that has restarted, still takes any older file of that size and time for its copy.

**Test.** `input/switched_link_commits_two_nights`.

**Cost.** Nine more bytes in each machine's answer.
