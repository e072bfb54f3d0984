# A keeper's log that lost its end passed for the whole

Found by a tester, a model.

**How it showed.** A keeper caught up on a catalogue of over 256 KiB. A block near the end of its log then turned to zeros, or the file was cut short. It counted as sound and level with half the records, and an etcd that was rebuilt from it lost tables, whose files were then deleted.
In a host's copy of the takedowns, the same damage let a restore serve keys that were taken down. Rot there let it revive some takedowns before the rest, which then got other ids.

**Cause.** Such damage looks like an append that a power cut left unfinished, so the last frame was dropped. All pages of a catch-up had one stamp, so the rest looked like the whole.

**Fix.** Only the last page is stored with the stamp. A log whose last sound frame has none is damaged.

**Left.** Pages that an earlier release stored keep their stamps until that keeper next catches up.

**Tests.** The cases `zeroed-block-halves-records`, `zeroed-takedowns-count-as-whole` and `rotten-takedowns-swap-ids`.

**Cost.** Frames may lack a stamp. A host's copy that is damaged within such pages is not used at all, where its first pages were before.
