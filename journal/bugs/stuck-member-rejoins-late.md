# An etcd member with lost entries now and then took over a minute to rejoin

Found by the project's own test, `test_a_commit_outlives_a_machine_that_goes_back_in_time[5]`, which failed once. Its log was not kept, so the cause is inferred.

**How it showed.** One machine had gone back in time, and the member with the later entries did not rejoin within 60 s.

**Cause.** Such a member never opens its client port, and each audit waited a second for that port eight times. So audits were 13 s apart, and the 15 s of standstill took three in a row: 36 s, as measured.
An audit in which a peer answered late counted as progress, and began the count again. If that hit the third, the rejoin came after 62 s.

**Fix.** Only a member that serves or takes an entry ends the count (`Standstill`). An audit that shows nothing is left out, and three must show the standstill, so that a healed cut does not pass for one. The silent port is waited for five times, and the rejoin came after 24 s.

A member that had been found to contradict the others was also started on its old files again if no peer served at that instant, as when it had led them. It now gives them 4 s to elect. That was found by reading, and has no test.

**Wrong guess.** That a member with more elections behind it takes longer. It rejoined after 3 to 17 s.

**Test.** `Standstill.*`, and the test above.

**Cost.** A sound member that neither serves nor writes, while most others serve, is replaced after about 19 s of that, not 26.
