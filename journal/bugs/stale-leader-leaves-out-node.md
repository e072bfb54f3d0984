# A leader with an old cluster file left an added host out of `--local` nights

**How it showed.** Found by a later tester (a model). A node missed `cluster add` and was then elected, either before it had fetched the file or because its disk could not take it.
The night committed without the new host's keys.

**Cause.** A node stood for election without knowing whether its file was current, and one that could not store a newer file only logged that.

**Fix.** A node that wins first fetches from most keepers. One that knows of a revision which it does not run with gives up its office, and does not stand again until it has that.

**Tests.** The cases `membership/stale-leader-after-restart` and `stale-leader-drops-added-node`.

**Cost.** An election takes one more round to the keepers.
