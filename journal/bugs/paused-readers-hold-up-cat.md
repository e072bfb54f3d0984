# Paused readers held up another reader of long keys

Left by [the fix for lost readers](lost-readers-hold-up-cat.md), as its author, a model, noted.

**How it showed.** After 24 readers of keys of 800 KB were paused, a sound `cat` took 20 s in two runs. With 40 it had not ended after 22 s. Where the readers' kernels could buffer whole replies, it took 8 s.

**Cause.** The kernel of a paused reader answers probes. So each was found only once it had been given room for a reply and had taken nothing for 5 s, and they had their turns one after another.

**Fix.** While any reply waits for room, a node pings each client that is owed a reply and has none on its way. One whose process sends nothing for 5 s is given up. So all paused readers go at once, and that `cat` takes 7 s with 24 or 40.

Refusing the requests that have waited long was rejected, since every kind of reader would have had to ask again, and sound ones would lose their places.

**Test.** The case `paused-readers-hold-up-cat`.

**Cost.** A frame in the protocol. While room is short, a client that is paused or starved for 5 s must dial again.
