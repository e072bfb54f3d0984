# A machine that is frozen through a whole rotation serves the old token

Left by [the fix for a machine that misses only its end](frozen-vm-serves-rotated-token.md), as its author, a model, noted. **It is open.**

**How it shows.** A holder is frozen with its clocks and drained. A rotation is begun and finished without it. When it resumes, it sends keys to a `cat` that had begun with the old token, until it hears from a keeper or its lease ends.

**Cause.** To that node the old token is the current one, and calls under that are let through by its own clock.

**Not tried.** A freeze leaves no trace on the machine, so every call on the node port would need another machine's clock. That includes each block that a look-up reads. One such round trip [cost 33 to 45% of the look-ups](../what-the-later-fixes-cost.md#look-ups-under-load), and here no reply could carry it, since the caller is the one in doubt. To exempt look-ups would pass the case, but not stop a thief.

**Test.** The case `frozen-vm-misses-whole-rotation`, marked.
