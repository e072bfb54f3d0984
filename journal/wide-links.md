# Full links on real machines

## The questions

On 256 machines the exchange took 70 s for 51 s of link time, and the mirror, a plain copy, took 63 s. The rig's equal cores and free packets show neither.

1. In the exchange, do links wait for cores, for the window, or for ranges?
2. Is the mirror slow on every link, or long on a few?

Sixty-four machines are the fewest that get a wide cluster's packets and a leader without ranges, so they come first.
