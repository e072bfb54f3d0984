# A post that the next leader refused commits later

Found by a tester (a model), in its record of clients. **It is open.** Nothing confirmed is lost.

**How it showed.** An `/outback` post waited in a leader that was then paused. The next leader refused it with 409, since the table had repeated lines. After the `merge -u` that this asks for, the old leader returned and had the post committed. The manual says that an error tells if an append may yet take effect.

**Cause.** `Posting::explain` passes every `Fault::kTaken` on as final, even if an earlier try got no answer. That is right only for refusals that rest on the request id. By reading, "is a view" has the same mistake.

**Not tried,** for lack of time: to exempt only the errors of `version_with`.

**Test.** The case `refused-post-commits-later`, which is expected to fail.
