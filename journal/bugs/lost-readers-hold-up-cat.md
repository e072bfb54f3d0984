# Readers that lose their link hold up another reader of long keys

Left by [an earlier fix](lost-readers-hold-reply-room.md), as its author, a model, noted.

**How it showed.** After 24 readers of keys of 800 KB lost their links, a sound `cat` waited for a minute or more.

**Cause.** Their replies held the room for 30 s. Their other requests waited for it, and held it for 30 s more in turn.

**Fix.** While any reply waits for room, the kernel probes each client that is owed a reply every second, and gives it up after 5 s of silence. So all lost readers go at once.

**Rejected.** Closing only the holders finds a few readers at a time. A share for each host does not help against two lost hosts.

**Cost.** While room is short, a reader whose link stalls for 5 s must dial again. [Paused readers](paused-readers-hold-up-cat.md) needed one more fix.

**Test.** The case `lost-readers-hold-up-cat`.
