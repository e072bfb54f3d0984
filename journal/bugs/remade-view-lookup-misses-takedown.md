# A slow look-up of a view that was made anew missed takedowns

Found by a model that tested [the fix for spooled look-ups](spooled-lookup-outlives-takedown.md).

**How it showed.** A view was removed and made over another table while slow clients got `/keys` and `/cdx` from it. A key of the first table was then taken down, and both gave it.

**Cause.** The sender watched only the view's name, with a watch that did not know its tables.

**Fix.** It keeps the watches of the read itself, those of the view's tables included. One `TakedownGuard` now knows when a view's name stops speaking for them.

**Test.** The case `remade-view-lookup-misses-takedown`.

**Cost.** None known. Not timed.
