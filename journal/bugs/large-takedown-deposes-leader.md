# Over slow links, a large takedown deposed the leader

Found by a later tester, a model. **It is fixed.**

**How it showed.** 75,000 keys were taken down over links of 10 Mbit/s. `ls` and the takedown failed with "no leader", and the next leader took 27 s. At 100 Mbit/s, other requests only waited 5 s.

**Cause.** The leader's thread was blocked for the whole write, which is longer than clients wait. And the record went to each keeper as one message, whose call ended after 10 s whatever its size. The keepers then counted as out of reach, which ends the term.

**Fix.** The client sends a list of over 128 KiB in pieces, and the leader stores each as a record, between its other work. One small write then puts the takedown in force. A refusal drops the pieces at once,
and so does the leader if no more have come for ten minutes. A call to a keeper now gets time by its size, for the long records of earlier releases.

**Tests.** The case `large-takedown-deposes-leader`, `tests/test_long_takedowns.py` and `src/leader/takedowns_test.cpp`.

**Cost.** A round trip and a write for each piece, up to 256. A list that passes the table's limit only together with others is refused after it has been sent. New kinds of record and request.
