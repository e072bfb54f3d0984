# A node left its secrets on another cluster's data folder

Found by a tester (a model).

**How it showed.** It logged that the folder was not used, but had replaced `agreed/bundle` there.

**Cause.** It stored its bundle before anything had compared the catalogues.

**Fix.** It does not if the folder remembers another cluster, and belongs to another catalogue than the host has served. The log of checks is saved only once a leader has taken the folder for its own. A host with a read-only cluster folder has no such note, and still replaces it.

**Test.** `tests/cases/tokens/foreign_folder_gets_secrets.py`.

**Cost.** None.
