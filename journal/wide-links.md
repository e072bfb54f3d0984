# Full links on real machines

## The questions

On 256 machines the exchange took 70 s for 51 s of link time, and the mirror, a plain copy, took 63 s. The rig's equal cores and free packets show neither.

1. In the exchange, do links wait for cores, for the window, or for ranges?
2. Is the mirror slow on every link, or long on a few?

Sixty-four machines are the fewest that get a wide cluster's packets and a leader without ranges, so they come first.

Then 256 and 1,000 machines must say what no fewer can:

3. How long do a first night and small nights take there, with this release's passes?
4. Is a table of 3 TB exact when all machines read it at once, and again after one is destroyed in the middle of a night?

No more than 500 machines could be had, so those get these questions, with 1.5 TB.
