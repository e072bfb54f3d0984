# `ls` counts a copy that has just been lost

Known from the design. **It is open.**

**How it showed.** A machine was stopped without a word and its folder deleted. `ls`, run at once, named it as a holder.

**Cause.** The leader gives a silent node up after 4 s.

**Why no fix is possible.** Take two runs that are alike but for one machine: in one it is destroyed, and in the other its messages are a second late. Until a message comes, no other process can tell them apart. So `ls` must either
count the copy in the first run, or call a sound one lost in the second, or wait as long as the leader does. And a copy can be lost while any answer is on its way. `verify` is the command that asks every holder, and waits.

**The gap in that proof.** Another model found that it names a way out, to wait, and no promise that forbids it. The copy is lost before `ls` starts, so a holder that is asked then does not answer. The manual allows today's answer, but `ls` could wait for a fresh word from each holder, or show a silent one as unconfirmed.

**Test.** The case `ls-counts-a-lost-copy`, which is expected to fail. It misses if the leader notices first.
