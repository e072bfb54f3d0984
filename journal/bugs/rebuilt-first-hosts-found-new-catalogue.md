# Rebuilt first hosts shut out the keepers that had the catalogue

Found by a tester (a model).

**How it showed.** A cluster had grown from three machines to six. The first three were rebuilt from the folder of `cluster init`, and started first. They served an empty catalogue, and `cluster status` advised moving the real one away.

**Cause.** By that old file, all keepers were present and empty. Nothing looked again once the later file had come.

**Fix.** A leader asks those keepers of the file that its catalogue does not name. If two have another catalogue, which names them under a later revision, nobody leads, and commands say which folders to move. The rebuilt hosts still serve an empty catalogue until they hear from another. Founding only on a command would end that, but would change every set-up, and was not built.

**Test.** `tests/cases/catalogue/rebuilt_first_hosts_found_new_catalogue.py`.

**Cost.** An election takes up to 0.6 s longer while two added keepers are silent.
