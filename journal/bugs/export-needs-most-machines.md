# An export needs most machines

A cost of [an output root's identity](../output-root-identity.md), as its author, a model, noted. **It is open.**

**How it shows.** Two machines of four lose their mount of the root, and an export fails although the other two could write it.

**No fix is possible.** Every call gets the same answer if those two have moved to a new, empty server. Going on would then put the export on the old one with exit 0,
as it did in the case `two-machines-keep-replaced-root`. A refusal that names the cure is the lesser harm.

**Test.** `connectors/export_needs_most_machines`, marked.
