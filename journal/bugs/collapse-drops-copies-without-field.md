# `collapse` gave equal lines once although they lacked its field

**Found by** a tester (a model).

**Cause.** Equal lines are one entry with a count, and any `collapse` made that count 1.

**Fix.** The second copy is judged like any other line, and stands for the rest.

**Test.** The case `collapse-drops-copies-without-field`.

**Cost.** None.
