# A crawling machine earned more time by its own slow answer

A machine is passed over in a listing once it takes 20 s more than eight times the longest answer. That included its own. So one that finished its walk just within the limit
had three minutes for its next check, and the job waited. `slow-witness-holds-up-busy-job` met this once under load, and not in 24 runs without.

The limit now comes from the other machines' answers. `slow-answer-earns-witness-more-time` forces the timing: it failed three times of three before, and now commits in 40 s.
Two crawling machines still lent each other time (`two-slow-witnesses-lend-time`), so the limit now comes from the time in which most machines have answered. A list needs that many anyway.

That case once failed at a load of 170, and then held ten times of ten. The job had left the listing, and stood at three fifths of its sort, so both crawling machines had been given shares. By reading, the others' answers had been slow enough to lift the limit. Such a set-up is now made anew. A job that stays in its listing still fails the case.
