# Tests that cannot fail by chance

`.ci/run` failed once on a test that had always passed: two pulls of one slice differed. The slice server takes each
reply's codec from the cores' idle time, and under a sanitizer the test ran long enough on busy cores for the codec to change. The product
was right, since a repeated or cut reply is replayed from the packet that was kept. That cause comes from reading the code:
the failure itself did not recur. A new test shows that the two codecs give different packets, and changes the codec with every call.

## Finding the others

All runs shared 32 cores with other work, at a load of 30 to 300.

| Way | Found |
|---|---|
| Running everything again: `.ci/run` once, and the end-to-end tests twice more | Nothing |
| Stopping unit tests for up to 0.3 s at random moments, in shuffled order | Nothing |
| Logging what share of its limit each wait used, and both sides of each `<` | A wait for a table's files used 99% of 30 s, which is also how long a read's pin lasts. A chunk's breaks were at 94% of their limit |
| Six copies at once of the tests with the least margin, at a load of 170 | Three tests in `test_honesty.py` failed: 6 of 6, 1 of 6 and 1 of 12 times. Afterwards none did in 8 runs |
| Reading the tests | Addresses from a hash, a port that was free between probe and use, a 20 ms limit on an event loop, and jobs that could end between two looks |

So passing again says little, and the margins say more.

## What was chosen

| Problem | Chosen | Rejected |
|---|---|---|
| A state that lasts for less time than a look | `freeze_when` lets the processes run for 5 ms between looks | Larger inputs: slower, and still a race |
| Promised time limits, such as 5 s to notice a silent node, of which 4.4 to 4.6 s are timers | The marker `timed`: these tests run first, apart from the fault clusters | Longer limits, which would no longer check the promise |
| A sleep until the exchange is under way | Waiting for the bytes that the sleep let through: 15 MiB for 3 s, 10 MiB for 2 s | `job status`, which waits in the links' queues |
| A sanitized test of 111 to 124 s | Five shards of about 23 s, with the same seeds | Fewer seeds |
| Any failure | Its cause is fixed | Running failed tests again, which would hide races in the product |

The sleeps that remain are the length or the moment of a fault, the gap between two looks, or a time in which nothing may happen.
