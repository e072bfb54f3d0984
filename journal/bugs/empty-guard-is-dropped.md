# An empty guard was left out

**Found by** a later tester, a model. `--max-shrink ""`, `--if-version ""` and `--request-id ""` ran the job without them, and so did the same fields over HTTP.

**Cause.** An empty text stood for an option that was not given.

**Fix.** The command line and the HTTP routes refuse an empty value for any option of a job.

**Test.** `tests/test_command_line.py` and `tests/test_conditions.py`.

**Cost.** Scripts must leave such an option out.
