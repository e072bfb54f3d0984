# A removal list with CR line ends is accepted, and removes nothing

Found by independent testing of 0.6.0, by a model.

**How it showed.** `merge --remove` exited 0, and all 100 listed keys stayed.

**Cause.** Such a list is one long key. Only a stored key that is the start of it raised the alarm, so the list passed if its first key was absent.

**Fix.** The client notes a listed line of text that goes on after a CR. The job then fails, unless some listed key with a CR is in the input, as with `takedown add`.

**Tests.** The case `cr-removal-list-accepted`; `tests/test_removal_lists.py`.

**Cost.** A list that really has a text key with a CR inside is refused if none of its keys with a CR is there to remove. [A later fix](sound-removal-list-refused.md) narrows that.
