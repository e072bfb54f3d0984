# Work on a node whose disk or mount hangs has no time limit

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** Jobs, exports, `verify`, reports and repairs waited for good for a node that still answered heartbeats.

**Likely cause.** Each call was left to bring its own time limit. The probe of `DiskHealth` has none either, and a later night now also waits for the checks of its base's copies.

**Test.** The cases named `hung-*` and `*-hung-mount` that have marks, expected to fail.
