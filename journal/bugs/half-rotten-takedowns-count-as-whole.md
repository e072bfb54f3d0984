# A half-rotten copy of the takedowns counted as whole

Found by a model, while it fixed [a bug of the same kind](rotten-takedowns-hide-sound-copy.md).

**How it showed.** A keeper caught up from an empty disk, and the end of its host's copy of the takedowns then rotted. After a restore of the whole cluster a later takedown was lost, though two hosts had it.

**Cause.** A copy is read as far as its damage, and its last stamp says how far it goes. But a catch-up gives all its pages of 256 KiB one stamp, so the first pages alone had the newest.

**Fix.** The keeper says that its copy is damaged. The leader takes what that has, and goes on to the next, until it has read a sound one. Passing over a damaged copy would lose what only that one has. A copy that has only been cut short still looks like an unfinished append.

**Test.** The case `half-rotten-takedowns-count-as-whole`.

**Cost.** The answer to a fence has a new field. After such rot, an older copy may bring back a takedown that was lifted since. Not timed.
