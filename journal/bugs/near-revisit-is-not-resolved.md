# A revisit a few lines after its original stayed unresolved

**Found by** a tester (a model). `filter=status:200` then left it out.

**Cause.** At 1 MiB the resolver forgot all originals at once. It also counted 128 bytes more for each, and a digest that came again was not kept any longer.

**Fix.** It forgets only the digest that it saw longest ago, and counts the lines' own bytes, at least 64 each.

**Test.** The case `near-revisit-is-not-resolved`, and `tests/test_cdx_lines.py`.

**Cost.** By estimate, such a scan holds 2 MiB for usual lines and under 4 MiB for the shortest, where it held 1.

## Originals that are further back

Those were still missed: over 1 MiB back, far before a page or a resume key, or before an exact URL's `from`. Once the resolver has forgotten or skipped a line, a revisit with an unknown digest now starts a search.
It gathers the digests of up to 2,048 revisits in the next 65,536 lines, and reads the query's lines from their start up to the revisit. `test_an_original_is_found_however_far_back_it_is` shows it.

That costs one more pass over the earlier lines for each such batch. So a long answer with many of those takes quadratic time. A search holds up to 1 MiB more.
