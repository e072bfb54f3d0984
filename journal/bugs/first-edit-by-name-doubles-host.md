# A first edit could put two machines on one host by its name

Found by a tester (a model).

**How it showed.** An edit before the first start gave a node another's host by name. Parts had both copies there.

**Cause.** Names were resolved only if there was an earlier file to compare with.

**Fix.** Commands always resolve them, and so does a node at its first start. A name that is pointed elsewhere later is still not noticed.

**Test.** `tests/cases/membership/first_edit_by_name_doubles_host.py`.

**Cost.** Each node of a new cluster looks up all hosts once.
