# Takedowns in the feed of changes

**The problem.** `diff` and `/changes` leave hidden keys out on both sides. So a search index that followed them never heard of a takedown, and kept its keys.

| Option | Why not |
|---|---|
| A `-` line for each hidden key | It gives the very keys that were taken down, to any reader |
| A header, or standard error | Scripts that pipe the body would go on missing them, and a header cannot hold many prefixes |
| **Lines that start with `!`** (built) | A parser of `+` and `-` must learn to expect them |

They come last, since the guard against new takedowns takes a body's lines as ascending keys.

**Which takedowns.** Clocks of different leaders could put a takedown before a commit that it followed, and it would never be told. So each commit records which takedowns are in force, and the last id. The feed tells how today's differ from those of its first version. A reader that polls one version hears the same line again, which is harmless. Versions of release 0.9.0 have no such record, and go by the clock.

**What is left.** A `--keys` list is only counted, as in `takedown list`. Whoever keeps a copy needs the list from its author, or must read the table anew.

## Who did it

The leader logs a change if a request has altered the catalogue and was not refused, so a repeat leaves no second line. To log at the HTTP server would have missed the commands. A node that serves a request names its token in its calls to the leader, which trusts that, since only holders of the cluster's own token can call it.
A line for each post would have had the leader wait for its log up to 512 times a group, so a group's line names all of its tokens.
