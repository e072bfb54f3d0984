# A merge counted its dropped input as added and removed

Found by a tester, a model.

**How it showed.** A `--remove` list of over 1,000 keys named lines of the merge's own input. The report counted them as both added and removed, though the table never had them.

**Cause.** Such a list is applied by range, to the base and the input alike. The tally took every key that a range had left out for one of the base. With more of them than the base has keys, its subtraction would also have wrapped.

**Fix.** Each range says how many of those keys were the input's, whether it is updated or sorted anew.

**A `submit` cannot always know.** It sorts a range anew exactly where a look at the old keys would cost more than it saves, and that look would count against the byte bound. So its counts are then only an upper limit.
The report now says which they are, in `changed_exact`, and the summary and the status page say "at most". The fault tests' checker holds every count that is called exact to its model.
At first it called every merge exact, and seed 12 showed that wrong: a `merge -u` that sorts a range anew cannot tell which of its input the base had. Those counts are now marked as a limit too.

**Tests.** `nights/merge_counts_dropped_input_as_changed`; `Tally.CountsOnlyTheBasesKeysAsRemoved`; `Tally.SaysThatASubmitsCountsAreOnlyALimit`, and its twin for `merge -u`.

**Cost.** Two more fields in stored records. A merge that 0.8.0 left open may still count too many.
