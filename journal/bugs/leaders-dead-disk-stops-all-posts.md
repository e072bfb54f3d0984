# The leader's dead disk stopped all posts

Found by a tester, a model.

**How it showed.** When the leader's data disk died, every append of up to 1 MiB failed, on all tables and through all nodes.

**Cause.** Small posts go only to the leader's node, which built each group's chunk in its own scratch folder.

**Fix.** The chunk is built in memory, where its lines are already. That covers a full disk too. A large post still uses the disk of the node that it was sent to, since its writer can go to another.

**Test.** The case `appends/leaders_dead_disk_stops_all_posts`.

**Cost.** A group's packed lines are in memory until they are stored.
