# A byte order mark inside a joined list kept a key

Found by a tester, a model, in release 0.8.0.

**How it showed.** Two removal lists were joined by `cat`. The second had a mark, and its first key stayed, with exit 0.

**Cause.** Only a list's first bytes were looked at.

**Fix.** A mark at the start of any line is treated as CRs are: the list is refused if [it would make a key stay](removed-marked-key-fails-later-merges.md), unless some listed key is found with its mark. `takedown add --keys`, which also covers keys to come, always needs such a key.

**Test.** `input/joined_list_keeps_removed_key`, with `takedown`.

**Cost.** Two more flags in a job's records.
