# The test that a job adds no upkeep failed now and then

Seen once in CI, and traced by a model.

**How it showed.** In 1 run of 30, a follower sent 329 bytes of upkeep between two heartbeats, where 288 is the most at rest.

**Cause.** The test was out of date. A leader now [reads another machine's clock](frozen-leader-answers-from-old-records.md) before it answers a client, and so before it answers `submit`. The reply has 41 bytes, and showed in nearly every run. It failed the test only when it fell beside a keeper's answer to the leader's probe.
Those bytes are upkeep: they flow for `ls` too, and requests that wait together share one check.

**Fix.** The test allows each follower one such reply, of exactly that size. Any other excess still fails it. It then passed 24 runs of 24.

**Cost.** None.
