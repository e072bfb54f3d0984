# One late host kept the other added keepers from counting

Found by a tester (a model).

**How it showed.** Five running keepers showed as caught up, and served nothing after a blackout that took one.

**Cause.** The catalogue's rule changed only once all of the file's keepers were filled.

**Fix.** If keepers are only added, those that are filled count at once. A keeper that no rule names shows as behind.

**Test.** `tests/cases/membership/one_late_host_keeps_limits_of_three.py`.

**Cost.** More changes of the rule while hosts are added.
