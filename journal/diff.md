# What changed between two versions

## The problem

Last night's changes took two whole reads and `comm`, although the holders have them as deltas.

## The options

| Option | Verdict |
|---|---|
| Merge two whole reads in the client | Kept for spans whose versions share no layer: rebuilt ranges, other tables, and ranges that only their spread copy can serve |
| Send the client the deltas | Not built. A delta names removed keys by position, so the client would have to fetch a block for each |
| Keep a log of each job's changes | Not built. It is a second copy to store, repair and hide keys in |
| **A holder adds up the deltas above the last layer that both versions share** | Chosen |

A layer's name always stands for the same keys, whatever form its file has. So the rule needs no case for rollbacks, merged deltas, flattened bases or splits:
the deltas under the second version count as they are, and those under the first count negated. The client steps through the splitters of both versions, so each call covers keys of one range in each.

The changes must turn the first version's count and digest into the second's, or the read fails. Takedowns are applied after that sum.

## What it gains

2 GB of `urls` on four nodes, after a merge that added 6 MB and removed 4,000 scattered keys. Three runs each, on a machine with a load of 20. All outputs were equal.

| | Seconds | The client's CPU seconds |
|---|---|---|
| Two `cat`s and `comm`, one run | 20.6 | 10.4 |
| `diff` of two tables that share nothing | 6.4 to 6.7 | 5.6 |
| `diff` of the two versions | 0.92 to 0.97 | 0.09 |

Ranges are asked one after another. That is far from what the holders could do together, but no night waits for it.
