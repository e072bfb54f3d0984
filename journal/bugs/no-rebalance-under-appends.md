# No rebalance under appends

Found by a tester, a model.

**How it showed.** An empty node got next to nothing of a table that took steady appends.

**Cause.** A move was given up once a job built on its version, or that version was replaced, and each append does both.

**Fix.** A move goes on beside appends, and its files and its job stay until it ends. Once the files have arrived and the copy that stays has been checked, the target is the old holder's *heir*: appends put their deltas on the holder that stays, and send them to the heir.
When the appends that began before that have ended, a further round copies what they left on the old holder, until one finds nothing, and only then is anything deleted. A commit is judged by the copies that exist, as before, and an append that has met any fault ignores heirs.

The first form left the current version of a few ranges behind in one run of about twenty. By reading, the leader had lost track of what their deltas rest on, in two ways. A second holder merges a tiny delta with those below it, but its receipt named the parent from before that. And a deleted segment is unlisted for a moment before it returns as a layer.
Receipts now name the true parent, and a round waits out that moment.

Three other ways were weighed by reading:

| Way | Why not |
|---|---|
| Only keep the move's version until its copy ends | New deltas stay on the old holder, and posts of random URLs touch every range |
| Have an append sort a range anew on the empty node | Posts would wait for a whole range to cross, which may be 512 MB |
| Hold appends back while the last deltas are copied | Both ends of a move's copy read all of the range, so posts would wait for that |

**Test.** The cases `no-rebalance-under-appends` and `faults-during-moves-under-appends`, which kills the heir and the leader in the middle of moves.

**Cost.** None in format. The receipt for a small delta has some twenty more bytes. The first delta that goes to an heir takes one more call. Not timed.
