# 300 readers take a node of 64 MiB to over 200

Found by independent testing of 0.6.0, by a model.

**How it showed.** There was no job and no fault.

**Cause.** Each reply of up to 1 MiB waited in its connection's outbox, and no budget counted clients.

**Fix.** `ReplyRoom` counts a client's long reply until the socket has taken it, within a sixteenth of `--memory`. Pages shrink as the room fills. A reply that finds no room is thrown away and made again in its turn, because its size is known only once it is made. That covers blocks, keys, parts, opens, takedown pages and the leader's lists. Replies under 96 KiB have half of the room to themselves, and those under 4 KiB need none.

**Rejected.** Smaller pages alone bound nothing, since a block is the least that can be sent. Taking room before the read would need the largest size for every look-up. Resuming a waiter where the lease ends could deadlock: a deposed leader drops its calls under the lock that a new request needs.

**Cost.** Pages of a 64 MiB node are at most 512 KiB. Readers that are stopped in mid-reply can hold the room until their connections time out, after 30 s, and other reads of very long keys wait so long. Not timed.

**Tests.** The case `readers-pass-memory`, and `ReplyRoomTest`.
