# No rebalance under appends

Found by a tester, a model.

**How it showed.** An empty node got next to nothing of a table that took steady appends.

**Cause.** A move was given up once a job built on its version, or that version was replaced, and each append does both.

**Fix.** A move goes on beside appends, and its files and its job stay until it ends. Once the files have arrived and the copy that stays has been checked, the target is the old holder's *heir*: appends put their deltas on the holder that stays, and send them to the heir.
When the appends that began before that have ended, a second round copies what they left on the old holder, and only then is anything deleted. A commit is judged by the copies that exist, as before, and an append that has met any fault ignores heirs.

Three other ways were weighed by reading:

| Way | Why not |
|---|---|
| Only keep the move's version until its copy ends | New deltas stay on the old holder, and posts of random URLs touch every range |
| Have an append sort a range anew on the empty node | Posts would wait for a whole range to cross, which may be 512 MB |
| Hold appends back while the last deltas are copied | Both ends of a move's copy read all of the range, so posts would wait for that |

**Test.** The cases `no-rebalance-under-appends` and `faults-during-moves-under-appends`, which kills the heir and the leader in the middle of moves.

**Cost.** None in format or protocol. The first delta that goes to an heir takes one more call. Not timed.
