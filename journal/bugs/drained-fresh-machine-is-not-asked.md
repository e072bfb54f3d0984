# A drained machine could not object to a stale list

Found by a tester, a model, in release 0.8.0.

**How it showed.** Only a drained machine saw the newest file, and `--shared` committed without it.

**Cause.** Only nodes that may store data were asked.

**Fix.** Every running node that is not retired is asked, also one whose disk has failed. Such a machine may object, but makes no list and is on neither side of any count. So drained machines without the mount fail no job. A retired one is not asked, since the operator has said that its files are no input.

**Test.** `input/drained_fresh_machine_is_not_asked`.

**Cost.** A drained machine with an old mount can fail `--shared` jobs, by name, until it is stopped or retired.
