# An amended takedown barred a restore

A tester, a model, found it.

**How it showed.** A list of 60% of the limit was lifted after a backup, and added with one key more. The cluster then refused to restore that backup.

**Cause.** Only a takedown with just the same list was left out, so both editions counted.

**Fix.** If the missing takedowns do not fit as they are, each is cut down to the keys and prefixes that those in force do not list. Doing so always would let the lifting of one takedown show the keys of another.

**Test.** The case `amended-takedown-bars-restore`.

**Cost.** None.
