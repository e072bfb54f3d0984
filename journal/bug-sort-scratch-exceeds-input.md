# `sort` needs twice the scratch that it states

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** One key of 1 MB at `-S 24M` was enough.

**Likely cause.** A merge frees its runs only after it has written the whole result.

**Test.** The case `sort-scratch-exceeds-input`, expected to fail.
