# The logs of appends outgrew their table

Found by a tester, a model.

**How it showed.** Small appends wrote 145 bytes of log for each capture.

**Cause.** Each range of each append was logged.

**Fix.** A range that only gains fewer than 1,000 keys is not. Each commit still has its line, and `cluster up` still rotates no log.

**Test.** The case `appends/append_logs_outgrow_the_table`.

**Cost.** Small merges log less too.
