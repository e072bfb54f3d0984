# A CDX scan outlived its client

**Found by** independent testing of 0.6.0, by a model. Two scans whose filters matched little kept their turns after their clients had left, and an upload got 503.

**Cause.** A lost client was noticed only by writing.

**Fix.** Every read reports its steps to a watcher, which looks at the socket ten times a second. That covers keys that a takedown hides, too. A client that has only closed its sending side looks the same, so it is given up only after 2 s in which nothing was sent.

**Test.** `tests/cases/http/scan_outlives_its_client.py`.

**Cost.** A client that half-closes gets no answer to a query that is silent for over 2 s.

**A tester's try at this fix.** A client that had only half-closed got no answer after waiting for a turn. It is now sent `100 Continue`, which draws a reset only if it has gone. In mid-response, or over HTTP/1.0, the 2 s still hold (`tests/cases/http/half_closed_client_gets_nothing.py`).
