# Copies in different racks, and moving them later

Mirror partners were in groups of four consecutive hosts, and people list hosts rack by rack. On 256 machines all 8,028
parts had both copies in one such group. Later nights keep a range on the same two holders, so nothing would ever
have mended that, or given new nodes their share.

## Who is whose partner

Counted by a script, not run: the pairs of machines that share files, and the fullest machine over the mean if each deals
its copies evenly among its partners.

| Machines in each rack | Any other rack | Groups of four, strided | **The three or four opposite** |
|---|---|---|---|
| 20 racks of 40 | 304,000; 1.00 | 1,200; 1.00 | 1,200; 1.00 |
| 16, 16, 16 | 768; 1.00 | 60; 1.17 | 72; 1.00 |
| 40, 40, 40, 7 | 5,640; 1.19 | 171; 1.17 | 254; 1.00 |
| 1, 9, 4, 20, 12 | 737; 1.23 | 64; 1.17 | 69; 1.00 |
| 30, 5, 5 | 325; 2.07 | 30; 2.00 | 68; 2.17 |

The ring won for its even load, since the fullest link sets the mirror's time. It pays with more pairs, most of all for an
odd number of machines. In the last row nothing can beat 2.0: rack safety comes before balance. `bench.loss_odds` on 16
machines counts 24 fatal pairs, as before.

- **Chunks** go to another rack, but not just to partners. A lost node's input is sorted again by the holders of its second
  copies, and three would take five times as long as sixteen.
- **Recovery files** go to another rack too. The spread state is still not rack-safe. For that a range's recovery file would
  have to hold the keys of every origin in its owner's rack: a third more bytes before commit with three racks. Not built.
- **With no other rack to be had,** a copy goes to another machine. Waiting would leave one copy.

On 256 node processes in 8 racks, 2 GB were sorted and mirrored, and then the leader's rack was destroyed. In two runs `cat` gave
the same bytes, and the table was rack-safe again by its end. In the one that was timed in full, `ls` answered 7.5 s after the loss.

## The mover

One mechanism takes copies apart and evens out bytes (`job/move_plan`, `job/rebalancer`). Having the nightly job choose new
holders was not built: it would put whole ranges on the path to commit.

- A segment moves with the deltas on it, parents first, so versions go on sharing files.
- A moved copy keeps its form. Otherwise both copies would end up tight, and three times as slow to read.
- A move needs a gap between its two nodes of 1.25 times its size, so the sum of squares falls and moves end. They begin
  at 1.35 or 0.5 times the mean, and stop within 0.15 of it.
- A job that reads the table ends its moves, which give up their new copies. It may be using either old one.

| Case, one run each on a loaded machine | Without | With |
|---|---|---|
| 28 merges under one host on 8 nodes, of 1, 2 and 4% each: fullest / mean | 1.13, 1.46, 1.77 | 1.11, 1.12, 1.06 |
| `bench.rig --size 400M --nodes 8 --loopback --nights first,rewritten:29 --one-host`: the last night, and the worst | 1.49, 1.49 | 1.10, 1.20 |
| 12 nodes in 4 racks grow to 16, 500 MiB stored | New nodes stay empty | 0.85 to 1.06 within 3 s, for 74 MiB sent; 18 fatal pairs become 30 |

The builds differ in placement as well. The merges ran with no pause between them, so nothing moved until they ended: at that
moment the fullest node had 1.54, 1.62 and 2.18, and 5 s later the figures above. Planning 8,000 moves among 10,000 nodes and
135,000 files takes the leader 0.55 s.

## Failures on the way

- Moves that were dropped for a job were not planned again until some file changed. A unit test found it.
- The first test of one host's growth passed without the mover, at 1.46. It now adds twice the keys.
- The new order of recovery targets made seed 1243 of the simulation hang. The fault was in the stand-in node, which let
  `await_range` take over any task with the attempt's id. The real node looks among attempts only, and now both do.
- Uploads failed when a machine of two nodes was cut off. Passing over a failed partner's machine cured that only where the
  machine could not be called. A holder that could not call out also had to take its machine along, and a copy that works
  to clear the nodes that had been blamed.
