# 256 real machines, after the redesigns

## The questions

One machine cannot answer these, since its 256 processes share 32 cores, one page cache and free calls.

1. Does a first night of 3 GB a machine, read from disk, now keep links of 100 Mbit/s busy?
2. With bundled commands, what is left of a small night's 12 s when a call costs a millisecond?
3. Do look-ups grow with the machines, now that none reaches the leader?
