# A revisit a few lines after its original stayed unresolved

**Found by** a tester (a model). `filter=status:200` then left it out.

**Cause.** At 1 MiB the resolver forgot all originals at once. It also counted 128 bytes more for each, and a digest that came again was not kept any longer.

**Fix.** It forgets only the digest that it saw longest ago, and counts the lines' own bytes, at least 64 each.

**Test.** The case `near-revisit-is-not-resolved`, and `tests/test_cdx_lines.py`.

**Cost.** By estimate, such a scan holds 2 MiB for usual lines and under 4 MiB for the shortest, where it held 1.
