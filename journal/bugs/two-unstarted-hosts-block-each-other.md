# Two added hosts that never started could not be taken out

Found by a tester (a model).

**How it showed.** Each `replace` said to replace the other first.

**Cause.** It refused while any unfilled keeper was down, since the catalogue's rule could not change then.

**Fix.** Dropping a keeper that the rule never named needs no such change, so it is neither refused nor waited for.

**Test.** `tests/cases/membership/two_unstarted_hosts_block_each_other.py`.

**Cost.** None.
