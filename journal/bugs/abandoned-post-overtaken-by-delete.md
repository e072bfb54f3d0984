# A delete overtakes a post whose client has hung up

Found by a tester, a model. **It is open.**

**How it showed.** A post waited behind another group and a merge. Its client hung up and sent a `/delete` for its line, which answered 0. The post was then committed.

**Cause.** A post that waits in the leader's node for its group has no place in the table's order yet, and is dropped only after 30 s. No retry comes between, so it does not count as [overtaken](regrouped-retry-lets-post-undo-delete.md). By reading, a delete that finds nothing also answers at once while only appends are open.

**Fix.** None was built. Sending back every post that has waited would starve posts where groups are slow. A node that withdraws a post when it sees the hang-up would leave the time until it looks. The exact way is for a delete to pass through the same queue as posts before it takes its place.

**Test.** The case `abandoned-post-overtaken-by-delete`, which is expected to fail.
