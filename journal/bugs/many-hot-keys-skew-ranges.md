# Many hot keys piled a table on a few nodes

Found by a tester, a model, in release 0.8.0.

**How it showed.** With 98% of the bytes in copies of 3,000 keys, one of 32 nodes stored eight to nine times its share.

**Cause.** A source that is packed as it is sorted gives the planner random lines, and remembered 1,024 of them to leave out repeats. Most ranges so went to hot keys, which take next to no room.

**Fix.** Counting each drawn key once, as was proposed, would not do: by arithmetic, 2,800 hot keys would still stand against about a hundred others. So if over one drawn key in 128 comes twice, the source sorts its buckets once before the plan, and samples distinct keys by their front-coded bytes. The case then gave 1.3 times the share. Keys that pack very well still weigh less on purpose.

**Test.** `tests/cases/jobs/many_hot_keys_skew_ranges.py`.

**Cost.** Input with many repeats is sorted twice. Other input is not.
